#pragma once

#include <deque>
#include <string>
#include <utility>
#include <vector>

#include "kinetra/client.h"

namespace kinetra::test {

/// A virtual clock, and a gateway that the test plays on the latest socket.
class FakePlatform final : public Platform {
 public:
  std::unique_ptr<Socket> OpenSocket(const Endpoint& endpoint) override {
    opened_urls.push_back(endpoint.url);
    events.clear();
    return std::make_unique<FakeSocket>(*this);
  }

  std::int64_t GetMillis() override { return now_millis; }

  std::array<std::uint8_t, 16> CreateRandomBytes() override { return {}; }

  void DeliverMessage(std::string message) {
    events.push_back({SocketEvent::Type::kMessage, std::move(message)});
  }

  void AdvanceTime(Client& client, int millis) {
    for (; millis > 0; millis -= 50) {
      now_millis += 50;
      client.Pump();
    }
  }

  /// Welcomes the client with pings every second, bodies of 100 bytes, 4 channels, and a window of
  /// 4 inputs and 120 bytes.
  void AcceptConnection(Client& client) {
    AdvanceTime(client, 200);
    events.push_back({SocketEvent::Type::kOpened, {}});
    DeliverMessage({0x41, 9, 0, 0, '\xE8', 7, 100, 4, 4, 120, 0, 0x43, 1, 0});
    client.Pump();
  }

  std::int64_t now_millis = 0;
  std::size_t queued_size = 0;
  std::deque<SocketEvent> events;
  std::vector<std::string> opened_urls;
  std::vector<std::string> sent_messages;

 private:
  class FakeSocket final : public Socket {
   public:
    explicit FakeSocket(FakePlatform& platform) : platform_(platform) {}

    SocketEvent TakeEvent() override {
      SocketEvent event;
      if (!platform_.events.empty()) {
        event = std::move(platform_.events.front());
        platform_.events.pop_front();
      }
      return event;
    }

    void SendMessageBytes(std::string message) override {
      platform_.sent_messages.push_back(std::move(message));
    }

    std::size_t GetQueuedSize() const override { return platform_.queued_size; }

   private:
    FakePlatform& platform_;
  };
};

}  // namespace kinetra::test
