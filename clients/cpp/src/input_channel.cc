#include "input_channel.h"

#include <limits>

#include "outcomes.h"

namespace kinetra::internal {
namespace {

constexpr std::uint64_t kAfterAllSequences = std::numeric_limits<std::uint64_t>::max();

}  // namespace

template <typename Check>
void InputChannel::RefuseWaiting(Check check_input) {
  for (auto input = waiting_.begin(); input != waiting_.end();) {
    if (const std::optional<Outcome> refusal = check_input(*input)) {
      EndInput(*input, *refusal);
      input = waiting_.erase(input);
    } else {
      ++input;
    }
  }
}

void InputChannel::AddInput(Input input, std::uint64_t use_index) {
  window_.count++;
  window_.size += input.body.size();
  use_index_ = use_index;
  waiting_.push_back(std::move(input));
}

void InputChannel::TakeWaitingInputs(InputChannel& predecessor) {
  waiting_.swap(predecessor.waiting_);
  use_index_ = predecessor.use_index_;
}

void InputChannel::FlushInputs(Socket& socket, std::uint64_t max_body_size, bool is_contended) {
  if (state_ == State::kClosed && !IsIdle()) {
    const std::uint64_t first_unsent =
        first_unconfirmed_ + (session_.empty() ? 0 : unconfirmed_.size());
    socket.SendMessageBytes(
        EncodeBegin(number_, actor_, session_, first_unconfirmed_, first_unsent));
    state_ = session_.empty() ? State::kOpening : State::kOpen;
    sent_count_ = 0;
  }
  if (state_ != State::kOpen) {
    return;
  }
  RefuseWaiting([&](const Input& input) { return CheckBodySize(input.body, max_body_size); });
  const bool sends_waiting = !is_contended || unconfirmed_.empty();
  for (; sends_waiting && !waiting_.empty(); waiting_.pop_front()) {
    unconfirmed_.push_back(std::move(waiting_.front()));
  }
  for (; sent_count_ < unconfirmed_.size(); sent_count_++) {
    const Input& input = unconfirmed_[sent_count_];
    socket.SendMessageBytes(EncodeInput(number_, first_unconfirmed_ + sent_count_, sent_count_,
                                        input.expects_reply, input.expiry_millis, input.method,
                                        input.body));
  }
}

void InputChannel::RefuseExpired(std::int64_t now_millis) {
  RefuseWaiting([&](const Input& input) -> std::optional<Outcome> {
    if (input.expiry_millis && now_millis > *input.expiry_millis) {
      return CreateOutcome(Status::kExpired, "the input expired before it could be sent");
    }
    return std::nullopt;
  });
}

bool InputChannel::HandleFrame(const GatewayFrame& frame) {
  switch (frame.type) {
    case FrameType::kPart:
      return parts_.TryAdd(frame.body);
    case FrameType::kSession:
      if (state_ != State::kOpening || frame.body.empty()) {
        return false;
      }
      session_ = frame.body;
      state_ = State::kOpen;
      return true;
    case FrameType::kOutcome:
      return HandleOutcome(frame);
    case FrameType::kClosed:
      HandleClosed(frame);
      return true;
    default:
      return false;
  }
}

void InputChannel::Detach() {
  state_ = State::kClosed;
  parts_.Clear();
}

void InputChannel::EndInputs(const Outcome& refusal) {
  EndInputsBelow(kAfterAllSequences, CreateOutcome(Status::kUnknown, refusal.message));
  RefuseWaiting([&](const Input& /*input*/) { return refusal; });
}

bool InputChannel::HandleOutcome(const GatewayFrame& frame) {
  std::optional<std::string> body = parts_.TakeBody(frame.body);
  if (!body || state_ != State::kOpen ||
      frame.sequence >= first_unconfirmed_ + unconfirmed_.size()) {
    return false;
  }
  EndInputsBelow(frame.sequence, CreateOutcome(Status::kOk, ""));
  EndInputsBelow(frame.sequence + 1, ConvertOutcome(frame.status, std::move(*body), 0));
  return true;
}

void InputChannel::HandleClosed(const GatewayFrame& frame) {
  Detach();
  session_.clear();
  EndInputsBelow(frame.sequence, CreateOutcome(Status::kUnknown, frame.body));
  if (frame.status != kSessionEndedStatus) {
    const Outcome refusal = ConvertRefusal(frame.status, frame.body);
    EndInputsBelow(kAfterAllSequences, refusal);
    EndInputs(refusal);
  }
}

void InputChannel::EndInputsBelow(std::uint64_t sequence, const Outcome& outcome) {
  for (; first_unconfirmed_ < sequence && !unconfirmed_.empty(); first_unconfirmed_++) {
    EndInput(unconfirmed_.front(), outcome);
    unconfirmed_.pop_front();
    if (sent_count_ > 0) {
      sent_count_--;
    }
  }
}

void InputChannel::EndInput(const Input& input, const Outcome& outcome) {
  window_.count--;
  window_.size -= input.body.size();
  input.on_outcome(outcome);
}

}  // namespace kinetra::internal
