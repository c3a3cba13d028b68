// The two ways in which a body is assembled: from edits of the last one, and from parts.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

namespace kinetra::internal {

/// Returns the body that `edits` make of `base`. Returns nullopt, before any allocation, if an edit
/// is invalid or the result exceeds `max_size`.
std::optional<std::string> ApplyEdits(std::string_view base, std::string_view edits,
                                      std::size_t max_size);

/// The leading bytes of one channel's next body.
class Parts {
 public:
  /// Returns false if the body would exceed its limit.
  [[nodiscard]] bool TryAdd(std::string_view bytes);

  /// Returns the whole body, or nullopt if it would exceed its limit.
  std::optional<std::string> TakeBody(std::string_view last_bytes);

  void Clear() { std::string().swap(bytes_); }

 private:
  std::string bytes_;
};

}  // namespace kinetra::internal
