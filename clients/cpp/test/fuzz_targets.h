// What libFuzzer and the deterministic tests run. Each target aborts if a property does not hold,
// and returns whether the input got past the validation.
#pragma once

#include <string_view>

namespace kinetra::test {

/// Decodes a message from a gateway, and parses its URLs.
bool FuzzFrames(std::string_view message);

/// The first byte is the size of a base, and the rest are edits.
bool FuzzDelta(std::string_view input);

/// Delivers messages, each after a byte that selects an action of the game and one with its size.
bool FuzzClient(std::string_view input);

}  // namespace kinetra::test
