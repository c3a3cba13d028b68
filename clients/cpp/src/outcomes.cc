#include "outcomes.h"

#include <array>
#include <cstddef>
#include <utility>

#include "frames.h"

namespace kinetra {

const char* GetStatusName(Status status) {
  constexpr std::array refusal_names = {
      "unavailable",    "not_found",    "already_exists", "overloaded",      "too_large",
      "unknown_kind",   "malformed",    "start_failed",   "unauthenticated", "forbidden",
      "unknown_method", "rate_limited", "internal_error", "quarantined",     "expired",
      "state_lost",     "superseded"};
  if (status < Status::kUnavailable) {
    return status == Status::kOk               ? "ok"
           : status == Status::kOkWithoutReply ? "ok_without_reply"
                                               : "unknown";
  }
  const auto index =
      static_cast<std::size_t>(status) - static_cast<std::size_t>(Status::kUnavailable);
  return index < refusal_names.size() ? refusal_names[index] : "other";
}

namespace internal {
namespace {

/// Keeps a frame's names within the 16 KiB by which a message may exceed its body.
constexpr std::size_t kMaxNameSize = 6'000;

}  // namespace

Outcome CreateOutcome(Status status, std::string_view message) {
  return {status, std::string(message), {}, 0};
}

Outcome ConvertRefusal(std::uint8_t status, std::string_view message) {
  const auto reason = static_cast<Status>(status);
  const bool is_known = reason >= Status::kUnavailable && reason <= Status::kSuperseded;
  return CreateOutcome(is_known ? reason : Status::kOther, message);
}

Outcome ConvertOutcome(std::uint8_t status, std::string body, std::uint64_t fencing_token) {
  const auto code = static_cast<Status>(status);
  if (code <= Status::kOkWithoutReply) {
    return {code, {}, code == Status::kOk ? std::move(body) : std::string(), fencing_token};
  }
  return code < Status::kUnavailable ? CreateOutcome(Status::kUnknown, body)
                                     : ConvertRefusal(status, body);
}

std::optional<Outcome> CheckNames(std::initializer_list<std::string_view> names) {
  for (const std::string_view name : names) {
    if (name.size() > kMaxNameSize || !IsUtf8(name)) {
      return CreateOutcome(Status::kMalformed, "a name must be UTF-8 of at most " +
                                                   std::to_string(kMaxNameSize) + " bytes");
    }
  }
  return std::nullopt;
}

std::optional<Outcome> CheckBodySize(std::string_view body, std::uint64_t max_size) {
  if (body.size() <= max_size) {
    return std::nullopt;
  }
  return CreateOutcome(Status::kTooLarge, "the body has " + std::to_string(body.size()) +
                                              " bytes, and the limit is " +
                                              std::to_string(max_size));
}

}  // namespace internal
}  // namespace kinetra
