#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "frames.h"
#include "input_channel.h"
#include "kinetra/client.h"
#include "receiver_channels.h"

namespace kinetra::internal {

/// A client's watches, subscriptions and numbered inputs, which outlive its connections.
class Channels {
 public:
  /// Returns the number of a new receiver, and frees a slot for it.
  std::uint64_t AllocateNumber();

  void AddWatch(std::uint64_t number, std::string actor, WatchListener listener);
  void AddSubscription(std::uint64_t number, std::string topic, TopicListener listener,
                       const TopicStart& start);
  void CancelReceiver(std::uint64_t number);
  void AddInput(const std::string& actor, Input input);

  /// Continues every channel on a new connection.
  void Resume(Socket& socket, const Limits& limits);
  /// Sends nothing more on this connection, which may still deliver frames.
  void Suspend() { socket_ = nullptr; }
  void Detach();

  /// Ignores a frame of a channel that has ended. Returns false if it violates the protocol.
  [[nodiscard]] bool HandleFrame(const GatewayFrame& frame);
  void HandleReply(const std::string& actor, std::uint64_t fencing_token);
  void RefuseExpired(std::int64_t now_millis);

  /// Gives `refusal` to each receiver, to the unsent inputs, and to all later ones.
  void Stop(const Outcome& refusal);

 private:
  std::optional<Outcome> CheckActor(const std::string& actor) const;
  std::optional<Outcome> CheckInput(const std::string& actor, const Input& input) const;
  /// At the gateway's limit, this closes the idle input channel that was used least recently.
  bool TryFreeSlot();
  void AdmitHeldChannels();
  /// Closes the channel `number`, and queues its waiting inputs behind the held channels.
  void YieldSlot(std::uint64_t number);
  void OpenReceiver(std::uint64_t number, std::unique_ptr<ReceiverChannel> receiver);
  std::unique_ptr<ReceiverChannel> TakeReceiver(std::uint64_t number);
  void FlushInputs(std::uint64_t number, InputChannel& channel);
  void SendFrame(std::string frame);

  std::map<std::uint64_t, std::unique_ptr<ReceiverChannel>> receivers_by_number_;
  std::map<std::string, WatchChannel*> watches_by_actor_;
  std::map<std::uint64_t, InputChannel> input_channels_by_number_;
  std::map<std::string, std::uint64_t> input_numbers_by_actor_;
  /// The input channels that wait for a slot at the gateway.
  std::set<std::uint64_t> held_numbers_;
  /// Set while a gateway reads frames.
  Socket* socket_ = nullptr;
  Limits limits_;
  InputWindow window_;
  std::optional<Outcome> stop_refusal_;
  std::uint64_t next_number_ = 1;
  std::uint64_t use_count_ = 0;
};

}  // namespace kinetra::internal
