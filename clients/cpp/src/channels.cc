#include "channels.h"

#include <algorithm>
#include <cstddef>
#include <utility>

#include "outcomes.h"

namespace kinetra::internal {
namespace {

constexpr std::size_t kMaxCursorSize = 32;

}  // namespace

std::uint64_t Channels::AllocateNumber() {
  TryFreeSlot();
  return next_number_++;
}

bool Channels::TryFreeSlot() {
  while (receivers_by_number_.size() + input_channels_by_number_.size() - held_numbers_.size() >=
         limits_.max_channel_count) {
    const auto oldest =
        std::min_element(input_channels_by_number_.begin(), input_channels_by_number_.end(),
                         [](const auto& left, const auto& right) {
                           return std::pair(!left.second.IsIdle(), left.second.GetUseIndex()) <
                                  std::pair(!right.second.IsIdle(), right.second.GetUseIndex());
                         });
    if (oldest == input_channels_by_number_.end() || !oldest->second.IsIdle()) {
      return false;
    }
    if (!oldest->second.IsClosed()) {
      SendFrame(EncodeClose(oldest->first));
    }
    input_numbers_by_actor_.erase(oldest->second.GetActor());
    held_numbers_.erase(oldest->first);
    input_channels_by_number_.erase(oldest);
  }
  return true;
}

/// If receivers have all slots, none becomes idle, so the gateway gets the channel to refuse.
void Channels::AdmitHeldChannels() {
  while (!held_numbers_.empty() &&
         (TryFreeSlot() || held_numbers_.size() == input_channels_by_number_.size())) {
    // Freeing a slot also drops the held channels whose inputs have expired.
    if (!held_numbers_.empty()) {
      const std::uint64_t oldest = *held_numbers_.begin();
      held_numbers_.erase(oldest);
      FlushInputs(oldest, input_channels_by_number_.find(oldest)->second);
    }
  }
}

void Channels::YieldSlot(std::uint64_t number) {
  auto node = input_channels_by_number_.extract(number);
  SendFrame(EncodeClose(number));
  const std::uint64_t successor = next_number_++;
  const std::string& actor = node.mapped().GetActor();
  input_numbers_by_actor_[actor] = successor;
  held_numbers_.insert(successor);
  input_channels_by_number_.try_emplace(successor, successor, actor, window_)
      .first->second.TakeWaitingInputs(node.mapped());
}

void Channels::AddWatch(std::uint64_t number, std::string actor, WatchListener listener) {
  if (const std::optional<Outcome> refusal = CheckActor(actor)) {
    listener.on_refused(*refusal);
  } else if (watches_by_actor_.count(actor) != 0) {
    listener.on_refused(
        CreateOutcome(Status::kAlreadyExists, "this client already watches actor=" + actor));
  } else {
    auto watch = std::make_unique<WatchChannel>(std::move(actor), std::move(listener));
    watches_by_actor_[watch->GetActor()] = watch.get();
    OpenReceiver(number, std::move(watch));
  }
}

void Channels::AddSubscription(std::uint64_t number, std::string topic, TopicListener listener,
                               const TopicStart& start) {
  std::optional<std::string> cursor = ParseHex(start.cursor);
  if (const std::optional<Outcome> refusal = CheckActor(topic)) {
    listener.on_refused(*refusal);
  } else if (!cursor || cursor->size() > kMaxCursorSize) {
    listener.on_refused(CreateOutcome(
        Status::kMalformed, "cursor=" + start.cursor + " must be that of an event or a position"));
  } else {
    OpenReceiver(number, std::make_unique<EventChannel>(std::move(topic), std::move(listener),
                                                        std::move(*cursor), start.is_oldest));
  }
}

void Channels::CancelReceiver(std::uint64_t number) {
  if (TakeReceiver(number)) {
    SendFrame(EncodeClose(number));
  }
}

void Channels::AddInput(const std::string& actor, Input input) {
  if (const std::optional<Outcome> refusal = CheckInput(actor, input)) {
    input.on_outcome(*refusal);
    return;
  }
  const auto [entry, is_new] = input_numbers_by_actor_.try_emplace(actor, next_number_);
  const std::uint64_t number = entry->second;
  if (is_new) {
    held_numbers_.insert(next_number_++);
  }
  InputChannel& channel =
      input_channels_by_number_.try_emplace(number, number, actor, window_).first->second;
  channel.AddInput(std::move(input), use_count_++);
  FlushInputs(number, channel);
  AdmitHeldChannels();
}

void Channels::Resume(Socket& socket, const Limits& limits) {
  socket_ = &socket;
  limits_ = limits;
  for (const auto& [number, receiver] : receivers_by_number_) {
    SendFrame(receiver->EncodeOpen(number));
  }
  for (auto& [number, channel] : input_channels_by_number_) {
    FlushInputs(number, channel);
  }
}

void Channels::Detach() {
  Suspend();
  for (const auto& [number, receiver] : receivers_by_number_) {
    receiver->Detach();
  }
  for (auto& [number, channel] : input_channels_by_number_) {
    channel.Detach();
  }
}

bool Channels::HandleFrame(const GatewayFrame& frame) {
  if (const auto inputs = input_channels_by_number_.find(frame.id);
      inputs != input_channels_by_number_.end()) {
    if (!inputs->second.HandleFrame(frame)) {
      return false;
    }
    if (frame.type == FrameType::kOutcome && !held_numbers_.empty() &&
        inputs->second.HasOnlyWaitingInputs()) {
      YieldSlot(inputs->first);
    } else {
      FlushInputs(inputs->first, inputs->second);
    }
    AdmitHeldChannels();
    return true;
  }
  if (frame.type == FrameType::kClosed) {
    if (const std::unique_ptr<ReceiverChannel> receiver = TakeReceiver(frame.id)) {
      receiver->ReportRefusal(ConvertRefusal(frame.status, frame.body));
    }
    return true;
  }
  const auto receiver = receivers_by_number_.find(frame.id);
  return receiver == receivers_by_number_.end() || receiver->second->HandleFrame(frame);
}

void Channels::HandleReply(const std::string& actor, std::uint64_t fencing_token) {
  if (const auto watch = watches_by_actor_.find(actor); watch != watches_by_actor_.end()) {
    watch->second->HandleReply(fencing_token);
  }
}

void Channels::RefuseExpired(std::int64_t now_millis) {
  for (auto& [number, channel] : input_channels_by_number_) {
    channel.RefuseExpired(now_millis);
  }
  AdmitHeldChannels();
}

void Channels::Stop(const Outcome& refusal) {
  stop_refusal_ = refusal;
  for (auto& [number, channel] : input_channels_by_number_) {
    if (channel.IsIdle() && !channel.IsClosed()) {
      SendFrame(EncodeClose(number));
    }
    channel.EndInputs(refusal);
  }
  for (const auto& [number, receiver] : receivers_by_number_) {
    receiver->ReportRefusal(refusal);
  }
  Suspend();
  watches_by_actor_.clear();
  receivers_by_number_.clear();
  input_numbers_by_actor_.clear();
  input_channels_by_number_.clear();
  held_numbers_.clear();
}

std::optional<Outcome> Channels::CheckActor(const std::string& actor) const {
  return stop_refusal_ ? stop_refusal_ : CheckNames({actor});
}

std::optional<Outcome> Channels::CheckInput(const std::string& actor, const Input& input) const {
  if (std::optional<Outcome> refusal =
          stop_refusal_ ? stop_refusal_ : CheckNames({actor, input.method})) {
    return refusal;
  }
  if (std::optional<Outcome> refusal = CheckBodySize(input.body, limits_.max_body_size)) {
    return refusal;
  }
  if (window_.count >= limits_.window_count ||
      (window_.count > 0 && window_.size + input.body.size() > limits_.window_size)) {
    return CreateOutcome(Status::kOverloaded,
                         std::to_string(window_.count) + " inputs are still unconfirmed");
  }
  return std::nullopt;
}

void Channels::OpenReceiver(std::uint64_t number, std::unique_ptr<ReceiverChannel> receiver) {
  SendFrame(receiver->EncodeOpen(number));
  receivers_by_number_.emplace(number, std::move(receiver));
}

std::unique_ptr<ReceiverChannel> Channels::TakeReceiver(std::uint64_t number) {
  auto node = receivers_by_number_.extract(number);
  if (!node) {
    return nullptr;
  }
  const auto watch = watches_by_actor_.find(node.mapped()->GetActor());
  if (watch != watches_by_actor_.end() && watch->second == node.mapped().get()) {
    watches_by_actor_.erase(watch);
  }
  return std::move(node.mapped());
}

void Channels::FlushInputs(std::uint64_t number, InputChannel& channel) {
  if (socket_ != nullptr && held_numbers_.count(number) == 0) {
    channel.FlushInputs(*socket_, std::min(limits_.max_body_size, limits_.window_size),
                        !held_numbers_.empty());
  }
}

void Channels::SendFrame(std::string frame) {
  if (socket_ != nullptr) {
    socket_->SendMessageBytes(std::move(frame));
  }
}

}  // namespace kinetra::internal
