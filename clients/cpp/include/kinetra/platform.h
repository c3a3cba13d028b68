// All that a client needs from its host: sockets, a clock and random bytes. An engine implements
// these two classes, or uses beast_platform.h. A client calls them only within its own methods, and
// none of their methods may block or call the client.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>

namespace kinetra {

/// The address of a gateway's WebSocket, whole and in its components.
struct Endpoint {
  /// Such as "wss://game.example/v2/websocket".
  std::string url;
  bool is_secure = false;
  /// The host, with the port unless that is the default: the value of the Host header.
  std::string authority;
  /// A name, or an IP address without brackets.
  std::string host;
  std::uint16_t port = 0;
  std::string path;
};

struct SocketEvent {
  enum class Type {
    /// Nothing has happened since the last event.
    kNone,
    /// The handshake has completed.
    kOpened,
    /// A whole binary message has arrived.
    kMessage,
    /// The socket has ended, or could not be opened.
    kClosed,
  };

  Type type = Type::kNone;
  /// The bytes of a message, or the cause of the end.
  std::string data;
};

/// One WebSocket. Its destructor ends the connection at once.
class Socket {
 public:
  virtual ~Socket() = default;

  /// Takes the next event.
  virtual SocketEvent TakeEvent() = 0;

  /// Queues a binary message.
  virtual void SendMessageBytes(std::string message) = 0;

  /// Returns how many bytes wait to be sent, or 0 if that is not known.
  virtual std::size_t GetQueuedSize() const = 0;
};

class Platform {
 public:
  virtual ~Platform() = default;

  /// Begins to open a socket, which is never null and reports a failure as kClosed.
  virtual std::unique_ptr<Socket> OpenSocket(const Endpoint& endpoint) = 0;

  /// Reads a monotonic clock in [0, 2^52), which must also run while the game is paused or the
  /// device is suspended. It must not be the cached time of a frame, or inputs could be applied
  /// after their expiry.
  virtual std::int64_t GetMillis() = 0;

  /// Returns bytes that differ for each client in each process, such as a new GUID.
  virtual std::array<std::uint8_t, 16> CreateRandomBytes() = 0;
};

}  // namespace kinetra
