// Converts the gateway's statuses, and makes the refusals that need no gateway.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

#include "kinetra/types.h"

namespace kinetra::internal {

constexpr std::uint8_t kSessionEndedStatus = 3;

Outcome CreateOutcome(Status status, std::string_view message);

Outcome ConvertRefusal(std::uint8_t status, std::string_view message);

/// Converts the status and the body of a RESULT or an OUTCOME.
Outcome ConvertOutcome(std::uint8_t status, std::string body, std::uint64_t fencing_token);

/// Refuses names for which a gateway would end the connection.
std::optional<Outcome> CheckNames(std::initializer_list<std::string_view> names);

std::optional<Outcome> CheckBodySize(std::string_view body, std::uint64_t max_size);

}  // namespace kinetra::internal
