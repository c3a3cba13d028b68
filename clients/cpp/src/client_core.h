#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <random>
#include <string>
#include <string_view>
#include <vector>

#include "channels.h"
#include "delta.h"
#include "frames.h"
#include "gateway_list.h"
#include "kinetra/client.h"
#include "requests.h"

namespace kinetra::internal {

/// The connections of a client. No callback that it gets may be empty, or call it.
///
///     State             Event                                          Next state
///     kWaiting          Its deadline                                   kAwaitingToken
///     kAwaitingToken    A token; a failure or its deadline             kConnecting; kWaiting
///     kConnecting       WELCOME and PING                               kReady
///     kReady            TryMoveTo                                      kLeaving
///     The last three    GOODBYE, the socket's end, silence, violation  kWaiting
///     kLeaving          Its deadline                                   kWaiting
///     kReady, kLeaving  Stop                                           kStopping
///     kStopping         GOODBYE, the socket's end, or its deadline     kStopped
///     Any other         Stop, or a GOODBYE that says so                kStopped
class ClientCore {
 public:
  ClientCore(ClientOptions options, const std::vector<Endpoint>& endpoints, Platform& platform);

  bool IsConnected() const { return state_ == State::kReady; }
  bool IsStopped() const { return state_ == State::kStopped; }
  const std::string& GetLastFailure() const { return last_failure_; }
  Channels& GetChannels() { return channels_; }

  void SendRequest(Request request);
  bool TryMoveTo(std::string_view gateway_url);
  /// Ends everything that is pending, and gives `refusal` to all later messages.
  void Stop(const Outcome& refusal);
  /// Handles the socket's events, and only then the timeouts, which those may prevent.
  void Poll();

 private:
  enum class State { kWaiting, kAwaitingToken, kConnecting, kReady, kLeaving, kStopping, kStopped };
  class TokenRequest;

  std::int64_t GetSilenceTimeoutMillis() const;
  bool TryHandleEvent();
  void HandleMessage(std::string_view message);
  /// These three return false if the frame violates the protocol.
  bool HandleFrame(const GatewayFrame& frame);
  bool HandleReadyFrame(const GatewayFrame& frame);
  bool HandleResult(const GatewayFrame& frame);
  void HandleWelcome(const GatewayFrame& frame);
  void HandlePing(std::uint64_t ping_id, const Limits& limits);
  void HandleGoodbye(const GatewayFrame& frame);
  void HandleClose(const std::string& cause);
  void HandleDeadline();
  void RequestToken();
  void PollToken();
  void HandleTokenFailure(const std::string& cause);
  void EndConnection(const Outcome& pending_outcome, std::int64_t min_delay_millis);
  void ScheduleReconnect(std::int64_t min_delay_millis);
  void SetState(State state, std::int64_t deadline_millis);

  ClientOptions options_;
  Platform& platform_;
  GatewayList gateways_;
  Requests requests_;
  Channels channels_;
  Parts result_parts_;
  std::string stream_;
  std::minstd_rand jitter_random_;
  State state_ = State::kWaiting;
  /// Ends the state. In kReady it is the time of the next request for a token.
  std::int64_t deadline_millis_ = 0;
  /// Set from kConnecting to kStopping.
  std::unique_ptr<Socket> socket_;
  /// Set once this connection has had its WELCOME.
  std::optional<Limits> limits_;
  std::shared_ptr<TokenRequest> token_request_;
  std::optional<Outcome> stop_refusal_;
  /// That of the first WELCOME, to whom the waiting messages and the channels belong.
  std::optional<std::string> caller_;
  std::string token_;
  std::string last_failure_;
  std::uint64_t epoch_ = 0;
  std::uint64_t ticket_ = 0;
  std::int64_t failure_count_ = 0;
  /// The connections that have timed out since the last one was ready.
  std::int64_t connect_timeout_count_ = 0;
  /// The requests for a token that have timed out in a row.
  std::int64_t token_timeout_count_ = 0;
  std::int64_t renewal_delay_millis_ = 0;
  std::int64_t silence_millis_ = 0;
  std::int64_t last_poll_millis_ = 0;
};

}  // namespace kinetra::internal
