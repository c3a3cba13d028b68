// The CMake target kinetra::beast.
#pragma once

#include <memory>
#include <string>

#include "kinetra/platform.h"

namespace kinetra {

/// Returns a platform on Boost.Beast and OpenSSL, or null with the cause in `error`. Its I/O runs
/// within the methods of its clients, which must all be used from one thread. Only the lookup of
/// host names has a thread of its own, for which the platform's destructor waits.
///
/// TLS verifies a gateway's certificate and name against the PEM file `ca_file`, or, if that is
/// empty, against OpenSSL's default authorities.
std::shared_ptr<Platform> CreateBeastPlatform(std::string& error, const std::string& ca_file = "");

}  // namespace kinetra
