#include "receiver_channels.h"

namespace kinetra::internal {

void WatchChannel::HandleReply(std::uint64_t fencing_token) {
  if (fencing_token > fencing_token_) {
    fencing_token_ = fencing_token;
    sequence_ = 0;
  }
}

std::string WatchChannel::EncodeOpen(std::uint64_t number) const {
  return EncodeWatch(number, GetActor(), fencing_token_, sequence_);
}

bool WatchChannel::HandleFrame(const GatewayFrame& frame) {
  switch (frame.type) {
    case FrameType::kPart:
      return parts_.TryAdd(frame.body);
    case FrameType::kState:
      return ReportUpdate(parts_.TakeBody(frame.body), frame.fencing_token, frame.sequence);
    case FrameType::kDelta:
      return HandleDelta(frame);
    case FrameType::kDetached:
      Detach();
      return true;
    default:
      return false;
  }
}

void WatchChannel::Detach() {
  base_.reset();
  parts_.Clear();
  if (!std::exchange(is_detached_, true)) {
    listener_.on_detached();
  }
}

bool WatchChannel::HandleDelta(const GatewayFrame& frame) {
  const std::optional<std::string> edits = parts_.TakeBody(frame.body);
  return edits && base_ && frame.sequence <= kMaxUint - base_->sequence &&
         ReportUpdate(ApplyEdits(base_->body, *edits, kMaxBodySize), base_->fencing_token,
                      base_->sequence + frame.sequence);
}

bool WatchChannel::ReportUpdate(std::optional<std::string> body, std::uint64_t fencing_token,
                                std::uint64_t sequence) {
  if (!body) {
    return false;
  }
  base_ = Update{std::move(*body), fencing_token, sequence};
  fencing_token_ = fencing_token;
  sequence_ = sequence;
  is_detached_ = false;
  listener_.on_update(*base_);
  return true;
}

std::string EventChannel::EncodeOpen(std::uint64_t number) const {
  return EncodeSubscribe(number, GetActor(), is_oldest_, cursor_);
}

void EventChannel::Detach() {
  parts_.Clear();
  is_start_lost_ = cursor_.empty() && !is_oldest_;
}

bool EventChannel::HandleFrame(const GatewayFrame& frame) {
  if (frame.type == FrameType::kPart) {
    return parts_.TryAdd(frame.body);
  }
  if (frame.type == FrameType::kPosition) {
    cursor_ = frame.cursor;
    listener_.on_position({FormatHex(cursor_), frame.is_gap || is_start_lost_});
    is_start_lost_ = false;
    return true;
  }
  std::optional<std::string> body = parts_.TakeBody(frame.body);
  if (frame.type != FrameType::kEvent || !body) {
    return false;
  }
  cursor_ = frame.cursor;
  listener_.on_event({std::move(*body), FormatHex(cursor_)});
  return true;
}

}  // namespace kinetra::internal
