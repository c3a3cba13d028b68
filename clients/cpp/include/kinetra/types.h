// The values that a client reports. A body is bytes, which a std::string holds.
#pragma once

#include <cstdint>
#include <string>

namespace kinetra {

/// How a message has ended. Each status from kUnavailable on is a refusal.
enum class Status : std::uint8_t {
  kOk = 0,
  /// The input was applied, but its reply is not available.
  kOkWithoutReply = 1,
  /// The message may or may not have been handled.
  kUnknown = 2,
  kUnavailable = 16,
  kNotFound,
  kAlreadyExists,
  kOverloaded,
  kTooLarge,
  kUnknownKind,
  kMalformed,
  kStartFailed,
  kUnauthenticated,
  kForbidden,
  kUnknownMethod,
  kRateLimited,
  kInternalError,
  kQuarantined,
  kExpired,
  kStateLost,
  kSuperseded,
  /// A refusal of a later release.
  kOther = 255,
};

/// Returns a name such as "not_found".
const char* GetStatusName(Status status);

/// The end of a request or an input: handled, refused, or unknown.
struct Outcome {
  Status status = Status::kUnknown;
  /// The cause, unless IsOk.
  std::string message;
  /// The actor's reply, or empty.
  std::string reply;
  /// The token of the activation that replied, or 0. It is 0 for every input.
  std::uint64_t fencing_token = 0;

  /// Returns whether the message was handled.
  bool IsOk() const { return status <= Status::kOkWithoutReply; }

  /// Returns whether the message was certainly not handled, and so is safe to repeat.
  bool IsRefused() const { return status >= Status::kUnavailable; }
};

/// A state that an actor has published.
struct Update {
  std::string body;
  std::uint64_t fencing_token = 0;
  /// Rises within one activation.
  std::uint64_t sequence = 0;
};

/// An event of a topic.
struct TopicEvent {
  std::string body;
  /// In hexadecimal. A later subscription can continue after it.
  std::string cursor;
};

/// Where a subscription continues.
struct TopicPosition {
  std::string cursor;
  /// Whether events before the cursor were missed.
  bool is_gap = false;
};

}  // namespace kinetra
