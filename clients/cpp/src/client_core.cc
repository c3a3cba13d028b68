#include "client_core.h"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <limits>
#include <utility>

#include "outcomes.h"

namespace kinetra::internal {
namespace {

constexpr int kMaxEventsPerPoll = 1'024;
constexpr std::int64_t kMinReconnectDelayMillis = 20;
constexpr std::int64_t kMaxReconnectDelayMillis = 2'000;
constexpr std::int64_t kMinRenewalDelayMillis = 250;
constexpr std::int64_t kMaxRenewalDelayMillis = 30'000;
constexpr std::int64_t kPingsPerSilenceTimeout = 3;
constexpr std::int64_t kNoDeadline = std::numeric_limits<std::int64_t>::max();
/// A token's and a connection's timeout grow to this multiple, so that a slow one succeeds at last.
constexpr std::int64_t kMaxTimeoutFactor = 4;
/// A connection's timeout grows once each gateway has timed out, or this many have.
constexpr std::int64_t kMaxRoundLength = 4;

std::int64_t ExtendTimeout(std::chrono::milliseconds timeout, std::int64_t step_count) {
  return timeout.count() * std::min(1 + step_count, kMaxTimeoutFactor);
}

std::string CreateStream(Platform& platform) {
  const auto bytes = platform.CreateRandomBytes();
  return {bytes.begin(), bytes.end()};
}

}  // namespace

/// Carries the first answer of `fetch_token` from any thread to the one that pumps.
class ClientCore::TokenRequest {
 public:
  void SetAnswer(std::optional<std::string> token) {
    if (!is_claimed_.exchange(true)) {
      token_ = std::move(token);
      has_answer_ = true;
    }
  }

  bool HasAnswer() const { return has_answer_; }

  /// Requires HasAnswer.
  const std::optional<std::string>& GetToken() const { return token_; }

 private:
  std::atomic<bool> is_claimed_ = false;
  std::atomic<bool> has_answer_ = false;
  std::optional<std::string> token_;
};

ClientCore::ClientCore(ClientOptions options, const std::vector<Endpoint>& endpoints,
                       Platform& platform)
    : options_(std::move(options)),
      platform_(platform),
      gateways_(endpoints),
      requests_(options_.request_timeout.count()),
      stream_(CreateStream(platform)),
      jitter_random_(static_cast<std::uint32_t>(std::hash<std::string>()(stream_))) {}

void ClientCore::SendRequest(Request request) {
  if (stop_refusal_) {
    request.on_outcome(*stop_refusal_);
  } else {
    requests_.AddRequest(std::move(request), platform_.GetMillis());
  }
}

bool ClientCore::TryMoveTo(std::string_view gateway_url) {
  const std::int64_t now_millis = platform_.GetMillis();
  if (state_ != State::kReady || !gateways_.TryPrefer(gateway_url, now_millis)) {
    return false;
  }
  requests_.Suspend();
  channels_.Suspend();
  socket_->SendMessageBytes(EncodeLeave());
  SetState(State::kLeaving, now_millis + options_.request_timeout.count());
  return true;
}

void ClientCore::Stop(const Outcome& refusal) {
  if (stop_refusal_) {
    return;
  }
  stop_refusal_ = refusal;
  token_request_.reset();
  requests_.EndPendingExceptTells(CreateOutcome(Status::kUnknown, refusal.message));
  requests_.RefuseWaiting(refusal);
  channels_.Stop(refusal);
  if (state_ == State::kReady) {
    socket_->SendMessageBytes(EncodeLeave());
  }
  if (state_ == State::kReady || state_ == State::kLeaving) {
    // A reset would discard the messages that the gateway has not read yet, and their refusals.
    SetState(State::kStopping, platform_.GetMillis() + options_.request_timeout.count());
  } else {
    socket_.reset();
    SetState(State::kStopped, kNoDeadline);
  }
}

void ClientCore::Poll() {
  const std::int64_t now_millis = platform_.GetMillis();
  // A long time between two polls is a pause of the game, and not the gateway's silence.
  silence_millis_ += std::min(now_millis - std::exchange(last_poll_millis_, now_millis),
                              GetSilenceTimeoutMillis() / kPingsPerSilenceTimeout + 1);
  for (int count = 0; count < kMaxEventsPerPoll && TryHandleEvent(); count++) {
    silence_millis_ = 0;
  }
  requests_.ApplyTimeouts(now_millis);
  channels_.RefuseExpired(now_millis);
  if (socket_ && state_ != State::kStopping && silence_millis_ > GetSilenceTimeoutMillis()) {
    connect_timeout_count_ += limits_ ? 0 : 1;
    HandleClose("the gateway is silent");
  }
  PollToken();
  if (now_millis >= deadline_millis_) {
    HandleDeadline();
  }
}

std::int64_t ClientCore::GetSilenceTimeoutMillis() const {
  const std::int64_t round_length =
      std::min(static_cast<std::int64_t>(gateways_.GetCount()), kMaxRoundLength);
  return limits_ ? kPingsPerSilenceTimeout * static_cast<std::int64_t>(limits_->ping_millis)
                 : ExtendTimeout(options_.connect_timeout, connect_timeout_count_ / round_length);
}

bool ClientCore::TryHandleEvent() {
  const SocketEvent event = socket_ ? socket_->TakeEvent() : SocketEvent();
  if (event.type == SocketEvent::Type::kOpened) {
    socket_->SendMessageBytes(EncodeHello(stream_, epoch_, token_, options_.player, ticket_));
  } else if (event.type == SocketEvent::Type::kMessage) {
    HandleMessage(event.data);
  } else if (event.type == SocketEvent::Type::kClosed) {
    HandleClose(event.data);
  }
  return event.type != SocketEvent::Type::kNone;
}

void ClientCore::HandleMessage(std::string_view message) {
  for (FieldReader reader(message); reader.HasBytes() && socket_;) {
    const std::optional<GatewayFrame> frame = ReadGatewayFrame(reader);
    if (!frame || !HandleFrame(*frame)) {
      const std::string cause =
          "the gateway violated the protocol with " +
          (frame ? "a frame of type=" + std::to_string(static_cast<int>(frame->type))
                 : "a malformed frame");
      HandleClose(cause);
      options_.on_refused(CreateOutcome(Status::kUnavailable, cause));
    }
  }
}

bool ClientCore::HandleFrame(const GatewayFrame& frame) {
  switch (frame.type) {
    case FrameType::kGoodbye:
      HandleGoodbye(frame);
      return true;
    case FrameType::kWelcome:
      if (limits_) {
        return false;
      }
      HandleWelcome(frame);
      return true;
    case FrameType::kPing:
      if (limits_) {
        HandlePing(frame.id, *limits_);
      }
      return limits_.has_value();
    case FrameType::kGateways:
      if (limits_ && options_.discovers_gateways) {
        gateways_.AddNamedUrls(frame.urls);
      }
      return limits_.has_value();
    case FrameType::kUnconfirmed:
      if (state_ == State::kConnecting) {
        return false;
      }
      options_.on_refused(CreateOutcome(Status::kInternalError,
                                        "a host has not confirmed the tells of this connection"));
      return true;
    default:
      const bool is_known = frame.type >= FrameType::kWelcome && frame.type <= FrameType::kEvent;
      return !is_known || (state_ != State::kConnecting && HandleReadyFrame(frame));
  }
}

bool ClientCore::HandleReadyFrame(const GatewayFrame& frame) {
  if (frame.type == FrameType::kRenew) {
    if (state_ == State::kReady) {
      renewal_delay_millis_ = kMinRenewalDelayMillis;
      deadline_millis_ = 0;
    }
    return true;
  }
  if (frame.type == FrameType::kResult) {
    return HandleResult(frame);
  }
  return frame.type == FrameType::kPart && frame.id == 0 ? result_parts_.TryAdd(frame.body)
                                                         : channels_.HandleFrame(frame);
}

bool ClientCore::HandleResult(const GatewayFrame& frame) {
  std::optional<std::string> body = result_parts_.TakeBody(frame.body);
  if (!body) {
    return false;
  }
  if (const std::optional<Request> request = requests_.TakePending(frame.id)) {
    const Outcome outcome = ConvertOutcome(frame.status, std::move(*body), frame.fencing_token);
    channels_.HandleReply(request->actor, outcome.fencing_token);
    request->on_outcome(outcome);
  }
  return true;
}

void ClientCore::HandleWelcome(const GatewayFrame& frame) {
  if (caller_ && *caller_ != frame.caller) {
    const Outcome refusal = CreateOutcome(Status::kUnauthenticated,
                                          "the token is for caller=" + std::string(frame.caller) +
                                              ", expected " + *caller_ + "; create a new client");
    options_.on_refused(refusal);
    Stop(refusal);
    return;
  }
  caller_ = frame.caller;
  limits_ = frame.limits;
  epoch_++;
  ticket_ = frame.ticket;
  gateways_.HandleWelcome(frame.body);
}

void ClientCore::HandlePing(std::uint64_t ping_id, const Limits& limits) {
  const std::int64_t now_millis = platform_.GetMillis();
  socket_->SendMessageBytes(EncodePong(ping_id, now_millis));
  if (state_ == State::kConnecting) {
    failure_count_ = 0;
    connect_timeout_count_ = 0;
    channels_.Resume(*socket_, limits);
    requests_.Resume(*socket_, limits.max_body_size, now_millis);
    SetState(State::kReady, kNoDeadline);
  }
}

void ClientCore::HandleGoodbye(const GatewayFrame& frame) {
  const Outcome refusal = ConvertRefusal(frame.status, frame.body);
  const bool is_unavailable = refusal.status == Status::kUnavailable;
  if (!is_unavailable || state_ == State::kConnecting) {
    options_.on_refused(refusal);
  }
  last_failure_ = gateways_.GetCurrent().url + ": " + refusal.message;
  EndConnection(is_unavailable
                    ? refusal
                    : CreateOutcome(Status::kUnknown, "the connection ended: " + refusal.message),
                static_cast<std::int64_t>(frame.delay_millis));
  if (frame.action == GoodbyeAction::kStop) {
    Stop(refusal);
  }
}

void ClientCore::HandleClose(const std::string& cause) {
  last_failure_ = gateways_.GetCurrent().url + ": " + cause;
  EndConnection(CreateOutcome(Status::kUnknown, "the connection ended: " + cause), 0);
}

void ClientCore::HandleDeadline() {
  if (state_ == State::kWaiting) {
    SetState(State::kAwaitingToken, kNoDeadline);
    RequestToken();
  } else if (state_ == State::kAwaitingToken) {
    token_timeout_count_++;
    HandleTokenFailure("the request for a token timed out");
  } else if (state_ == State::kReady) {
    RequestToken();
  } else if (socket_) {
    HandleClose("no GOODBYE has answered LEAVE");
  }
}

void ClientCore::RequestToken() {
  deadline_millis_ =
      platform_.GetMillis() + ExtendTimeout(options_.request_timeout, token_timeout_count_);
  token_request_ = std::make_shared<TokenRequest>();
  options_.fetch_token([request = token_request_](std::optional<std::string> token) {
    request->SetAnswer(std::move(token));
  });
}

void ClientCore::PollToken() {
  if (!token_request_ || !token_request_->HasAnswer()) {
    return;
  }
  const std::optional<std::string> token = std::exchange(token_request_, nullptr)->GetToken();
  if (token && state_ == State::kAwaitingToken) {
    token_ = *token;
    token_timeout_count_ = 0;
    silence_millis_ = 0;
    socket_ = platform_.OpenSocket(gateways_.GetCurrent());
    SetState(State::kConnecting, kNoDeadline);
  } else if (token && state_ == State::kReady && *token != token_) {
    token_ = *token;
    deadline_millis_ = kNoDeadline;
    socket_->SendMessageBytes(EncodeToken(token_));
  } else {
    HandleTokenFailure("the request for a token failed");
  }
}

void ClientCore::HandleTokenFailure(const std::string& cause) {
  if (state_ == State::kAwaitingToken) {
    last_failure_ = cause;
    ScheduleReconnect(0);
    options_.on_refused(CreateOutcome(Status::kUnavailable, "cannot connect: " + cause));
  } else if (state_ == State::kReady) {
    deadline_millis_ = platform_.GetMillis() + renewal_delay_millis_;
    renewal_delay_millis_ = std::min(2 * renewal_delay_millis_, kMaxRenewalDelayMillis);
  }
}

void ClientCore::EndConnection(const Outcome& pending_outcome, std::int64_t min_delay_millis) {
  requests_.EndPending(pending_outcome);
  if (state_ == State::kStopping) {
    socket_.reset();
    SetState(State::kStopped, kNoDeadline);
    return;
  }
  if (state_ != State::kConnecting) {
    channels_.Detach();
  }
  socket_.reset();
  limits_.reset();
  result_parts_.Clear();
  ScheduleReconnect(min_delay_millis);
}

/// The delay doubles once every gateway has been tried, and jitter spreads the clients.
void ClientCore::ScheduleReconnect(std::int64_t min_delay_millis) {
  token_request_.reset();
  const std::int64_t now_millis = platform_.GetMillis();
  const std::int64_t round_count =
      failure_count_++ / static_cast<std::int64_t>(gateways_.GetCount());
  const std::int64_t backoff_millis =
      std::min(kMaxReconnectDelayMillis,
               kMinReconnectDelayMillis << std::min<std::int64_t>(round_count, 16));
  std::uniform_int_distribution<std::int64_t> delay_millis(backoff_millis / 2, backoff_millis);
  gateways_.SelectNext(now_millis);
  SetState(State::kWaiting, now_millis + min_delay_millis + delay_millis(jitter_random_));
}

void ClientCore::SetState(State state, std::int64_t deadline_millis) {
  const bool was_connected = IsConnected();
  state_ = state;
  deadline_millis_ = deadline_millis;
  if (was_connected != IsConnected()) {
    options_.on_connection_changed(IsConnected());
  }
}

}  // namespace kinetra::internal
