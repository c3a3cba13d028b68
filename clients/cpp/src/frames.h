// The frames of docs/reference/protocol.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace kinetra::internal {

constexpr std::uint64_t kMaxUint = (std::uint64_t{1} << 53) - 1;
/// The limit on a body from the gateway, with its parts or after its edits.
constexpr std::size_t kMaxBodySize = std::size_t{64} << 20;

bool IsUtf8(std::string_view text);

/// Reads fields without a copy. After a failure, it has no bytes left and returns empty values.
class FieldReader {
 public:
  explicit FieldReader(std::string_view bytes) : bytes_(bytes) {}

  bool HasBytes() const { return !bytes_.empty(); }
  bool HasFailed() const { return has_failed_; }
  std::uint8_t ReadByte();
  /// Reads a byte that must be below `count`.
  std::uint8_t ReadChoice(std::uint8_t count);
  std::uint64_t ReadUint();
  std::uint64_t ReadUint64();
  std::string_view ReadSlice(std::uint64_t size);
  std::string_view ReadBytes() { return ReadSlice(ReadUint()); }
  std::string_view ReadText();
  std::string_view ReadRest() { return ReadSlice(bytes_.size()); }

 private:
  void SetFailed();

  std::string_view bytes_;
  bool has_failed_ = false;
};

enum class FrameType : std::uint8_t {
  kWelcome = 0x41,
  kGateways,
  kPing,
  kResult,
  kState,
  kDelta,
  kDetached,
  kSession,
  kOutcome,
  kClosed,
  kPart,
  kRenew,
  kGoodbye,
  kPosition,
  kEvent,
  kUnconfirmed,
};

bool IsChannelFrame(FrameType type);

enum class GoodbyeAction : std::uint8_t { kStop, kReconnect, kReconnectWithNewToken };

/// The numbers of a WELCOME. Before one, the channels and the window have a gateway's defaults.
struct Limits {
  std::uint64_t ping_millis = 0;
  std::uint64_t max_body_size = kMaxUint;
  std::uint64_t max_channel_count = 256;
  std::uint64_t window_count = 1'024;
  std::uint64_t window_size = 256 << 10;
};

/// A frame from a gateway, with the fields of its type. The views point into the message.
struct GatewayFrame {
  FrameType type{};
  /// The channel, or the id of a RESULT or a PING.
  std::uint64_t id = 0;
  std::uint8_t status = 0;
  std::uint64_t fencing_token = 0;
  /// The sequence, the step of a DELTA, or the first_unapplied of a CLOSED.
  std::uint64_t sequence = 0;
  /// The body, the edits, the session, the message, or the URL of a WELCOME.
  std::string_view body;
  std::string_view caller;
  std::string_view cursor;
  bool is_gap = false;
  GoodbyeAction action{};
  std::uint64_t delay_millis = 0;
  Limits limits;
  std::uint64_t ticket = 0;
  std::vector<std::string_view> urls;
};

/// Reads the next frame of `message`, or returns nullopt for invalid bytes. A type of a later
/// release has no fields.
std::optional<GatewayFrame> ReadGatewayFrame(FieldReader& message);

enum class Operation : std::uint8_t { kCall, kTell, kCreate, kLookup };

std::string EncodeHello(std::string_view stream, std::uint64_t epoch, std::string_view token,
                        std::string_view player, std::uint64_t ticket);
std::string EncodeToken(std::string_view token);
std::string EncodePong(std::uint64_t ping_id, std::int64_t client_millis);
std::string EncodeRequest(std::uint64_t id, Operation operation, std::string_view actor,
                          std::string_view method, std::string_view body);
std::string EncodeWatch(std::uint64_t channel, std::string_view actor, std::uint64_t fencing_token,
                        std::uint64_t sequence);
std::string EncodeBegin(std::uint64_t channel, std::string_view actor, std::string_view session,
                        std::uint64_t first_unconfirmed, std::uint64_t first_unsent);
std::string EncodeInput(std::uint64_t channel, std::uint64_t sequence,
                        std::uint64_t confirmed_distance, bool expects_reply,
                        std::optional<std::int64_t> expiry_millis, std::string_view method,
                        std::string_view body);
std::string EncodeClose(std::uint64_t channel);
std::string EncodeLeave();
std::string EncodeSubscribe(std::uint64_t channel, std::string_view actor, bool is_oldest,
                            std::string_view cursor);

std::string FormatHex(std::string_view bytes);
std::optional<std::string> ParseHex(std::string_view digits);

}  // namespace kinetra::internal
