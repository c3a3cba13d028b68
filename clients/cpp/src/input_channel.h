#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <utility>

#include "delta.h"
#include "frames.h"
#include "kinetra/client.h"

namespace kinetra::internal {

struct Input {
  std::string method;
  std::string body;
  bool expects_reply = false;
  std::optional<std::int64_t> expiry_millis;
  OutcomeCallback on_outcome;
};

/// The inputs of all channels that have no outcome yet.
struct InputWindow {
  std::uint64_t count = 0;
  std::uint64_t size = 0;
};

/// The numbered inputs to one actor. An input gets its sequence when it is first sent, so one that
/// still waits can be refused without a gap.
///
///     State on this connection   Event                            Next state
///     kClosed                    A flush with inputs, no session  kOpening
///     kClosed                    A flush with inputs, a session   kOpen
///     kOpening                   A SESSION frame                  kOpen
///     Any                        A CLOSED frame, Detach           kClosed
class InputChannel {
 public:
  InputChannel(std::uint64_t number, std::string actor, InputWindow& window)
      : number_(number), actor_(std::move(actor)), window_(window) {}

  const std::string& GetActor() const { return actor_; }
  bool IsIdle() const { return unconfirmed_.empty() && waiting_.empty(); }
  bool HasOnlyWaitingInputs() const { return unconfirmed_.empty() && !waiting_.empty(); }
  bool IsClosed() const { return state_ == State::kClosed; }
  /// Orders the channels by their last use.
  std::uint64_t GetUseIndex() const { return use_index_; }

  void AddInput(Input input, std::uint64_t use_index);
  /// Takes over the waiting inputs of `predecessor`.
  void TakeWaitingInputs(InputChannel& predecessor);
  /// Sends what this connection has not had yet. If `is_contended`, another channel awaits a slot,
  /// and new inputs wait for the outcomes of the sent ones.
  void FlushInputs(Socket& socket, std::uint64_t max_body_size, bool is_contended);
  void RefuseExpired(std::int64_t now_millis);
  /// Returns false if the frame violates the protocol.
  [[nodiscard]] bool HandleFrame(const GatewayFrame& frame);
  /// Forgets what belongs to the connection.
  void Detach();
  /// Ends the sent inputs as unknown, and the others with `refusal`.
  void EndInputs(const Outcome& refusal);

 private:
  enum class State { kClosed, kOpening, kOpen };

  bool HandleOutcome(const GatewayFrame& frame);
  void HandleClosed(const GatewayFrame& frame);
  void EndInputsBelow(std::uint64_t sequence, const Outcome& outcome);
  void EndInput(const Input& input, const Outcome& outcome);
  template <typename Check>
  void RefuseWaiting(Check check_input);

  std::uint64_t number_;
  std::string actor_;
  InputWindow& window_;
  /// The inputs with the sequences from `first_unconfirmed_` on.
  std::deque<Input> unconfirmed_;
  std::deque<Input> waiting_;
  Parts parts_;
  State state_ = State::kClosed;
  std::string session_;
  std::uint64_t first_unconfirmed_ = 1;
  /// How many unconfirmed inputs were sent since the last BEGIN.
  std::size_t sent_count_ = 0;
  std::uint64_t use_index_ = 0;
};

}  // namespace kinetra::internal
