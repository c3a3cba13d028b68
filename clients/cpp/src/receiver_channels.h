// Watches and subscriptions. Each connection opens one with a single frame, and a refusal ends it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "delta.h"
#include "frames.h"
#include "kinetra/client.h"

namespace kinetra::internal {

class ReceiverChannel {
 public:
  explicit ReceiverChannel(std::string actor) : actor_(std::move(actor)) {}
  virtual ~ReceiverChannel() = default;

  const std::string& GetActor() const { return actor_; }
  virtual std::string EncodeOpen(std::uint64_t number) const = 0;
  /// Returns false if the frame violates the protocol.
  [[nodiscard]] virtual bool HandleFrame(const GatewayFrame& frame) = 0;
  /// Forgets what belongs to the connection.
  virtual void Detach() = 0;
  virtual void ReportRefusal(const Outcome& refusal) const = 0;

 private:
  std::string actor_;
};

/// One watch: the base of its deltas, and the position that it hands to the next gateway.
class WatchChannel final : public ReceiverChannel {
 public:
  WatchChannel(std::string actor, WatchListener listener)
      : ReceiverChannel(std::move(actor)), listener_(std::move(listener)) {}

  /// Keeps the next gateway from sending updates of an activation before the one that has replied.
  void HandleReply(std::uint64_t fencing_token);

  std::string EncodeOpen(std::uint64_t number) const override;
  bool HandleFrame(const GatewayFrame& frame) override;
  void Detach() override;
  void ReportRefusal(const Outcome& refusal) const override { listener_.on_refused(refusal); }

 private:
  bool HandleDelta(const GatewayFrame& frame);
  bool ReportUpdate(std::optional<std::string> body, std::uint64_t fencing_token,
                    std::uint64_t sequence);

  WatchListener listener_;
  Parts parts_;
  std::uint64_t fencing_token_ = 0;
  std::uint64_t sequence_ = 0;
  /// The last update, while deltas may follow it.
  std::optional<Update> base_;
  bool is_detached_ = false;
};

/// One subscription, and the cursor that it hands to the next gateway.
class EventChannel final : public ReceiverChannel {
 public:
  EventChannel(std::string topic, TopicListener listener, std::string cursor, bool is_oldest)
      : ReceiverChannel(std::move(topic)),
        listener_(std::move(listener)),
        cursor_(std::move(cursor)),
        is_oldest_(is_oldest) {}

  std::string EncodeOpen(std::uint64_t number) const override;
  bool HandleFrame(const GatewayFrame& frame) override;
  void Detach() override;
  void ReportRefusal(const Outcome& refusal) const override { listener_.on_refused(refusal); }

 private:
  TopicListener listener_;
  Parts parts_;
  std::string cursor_;
  bool is_oldest_;
  /// Whether a connection has ended before it told where this subscription starts.
  bool is_start_lost_ = false;
};

}  // namespace kinetra::internal
