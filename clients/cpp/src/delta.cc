#include "delta.h"

#include <cstdint>
#include <utility>

#include "frames.h"

namespace kinetra::internal {
namespace {

/// A half of an edit's token with this value continues in a uint.
constexpr std::uint64_t kExtendedValue = 15;

std::uint64_t ExtendValue(std::uint64_t value, FieldReader& reader) {
  return value == kExtendedValue ? value + reader.ReadUint() : value;
}

/// Passes the slices of the result to `visit`, until an edit is invalid or `visit` returns false.
template <typename Visitor>
bool VisitSlices(std::string_view base, std::string_view edits, Visitor visit) {
  std::size_t position = 0;
  for (FieldReader reader(edits); reader.HasBytes();) {
    const std::uint64_t copy_size = reader.ReadUint();
    const std::uint64_t token = reader.ReadByte();
    const std::uint64_t insert_size = ExtendValue(token >> 4, reader);
    const std::uint64_t zigzag = ExtendValue(token & 0x0F, reader);
    const std::string_view inserted = reader.ReadSlice(insert_size);
    // Each term is below 2^54, and a position before the base wraps around to a huge one.
    const std::uint64_t shift = (zigzag & 1) == 0 ? zigzag >> 1 : ~(zigzag >> 1);
    const std::uint64_t next_position = position + copy_size + insert_size + shift;
    if (reader.HasFailed() || copy_size > base.size() - position || next_position > base.size() ||
        !visit(base.substr(position, static_cast<std::size_t>(copy_size))) || !visit(inserted)) {
      return false;
    }
    position = static_cast<std::size_t>(next_position);
  }
  return visit(base.substr(position));
}

}  // namespace

std::optional<std::string> ApplyEdits(std::string_view base, std::string_view edits,
                                      std::size_t max_size) {
  std::uint64_t size = 0;
  const auto count_slice = [&](std::string_view slice) {
    size += slice.size();
    return size <= max_size;
  };
  if (!VisitSlices(base, edits, count_slice)) {
    return std::nullopt;
  }
  std::string result;
  result.reserve(static_cast<std::size_t>(size));
  VisitSlices(base, edits, [&](std::string_view slice) {
    result.append(slice);
    return true;
  });
  return result;
}

bool Parts::TryAdd(std::string_view bytes) {
  if (bytes.size() > kMaxBodySize - bytes_.size()) {
    return false;
  }
  bytes_.append(bytes);
  return true;
}

std::optional<std::string> Parts::TakeBody(std::string_view last_bytes) {
  if (!TryAdd(last_bytes)) {
    return std::nullopt;
  }
  return std::exchange(bytes_, {});
}

}  // namespace kinetra::internal
