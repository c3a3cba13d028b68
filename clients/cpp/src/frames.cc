#include "frames.h"

#include <charconv>
#include <utility>

namespace kinetra::internal {
namespace {

constexpr std::uint64_t kProtocolVersion = 1;
constexpr std::uint8_t kReplyFlag = 1;
constexpr std::uint8_t kExpiryFlag = 2;

enum class ClientFrameType : std::uint8_t {
  kHello = 0x01,
  kToken,
  kPong,
  kRequest,
  kWatch,
  kBegin,
  kInput,
  kClose,
  kLeave,
  kSubscribe,
};

class FieldWriter {
 public:
  FieldWriter& WriteByte(std::uint64_t value) {
    bytes_.push_back(static_cast<char>(value & 0xFF));
    return *this;
  }

  FieldWriter& WriteUint(std::uint64_t value) {
    for (; value >= 0x80; value >>= 7) {
      WriteByte(value | 0x80);
    }
    return WriteByte(value);
  }

  FieldWriter& WriteUint64(std::uint64_t value) {
    for (int shift = 0; shift < 64; shift += 8) {
      WriteByte(value >> shift);
    }
    return *this;
  }

  FieldWriter& WriteBytes(std::string_view bytes) {
    return WriteUint(bytes.size()).WriteRest(bytes);
  }

  FieldWriter& WriteRest(std::string_view bytes) {
    bytes_.append(bytes);
    return *this;
  }

  std::string BuildFrame(ClientFrameType type) const {
    FieldWriter frame;
    frame.WriteByte(static_cast<std::uint8_t>(type)).WriteBytes(bytes_);
    return std::move(frame.bytes_);
  }

 private:
  std::string bytes_;
};

/// Reads the fields after the channel of a frame that has one.
void ReadChannelFields(FieldReader& fields, GatewayFrame& frame) {
  switch (frame.type) {
    case FrameType::kState:
      frame.fencing_token = fields.ReadUint64();
      [[fallthrough]];
    case FrameType::kDelta:
      frame.sequence = fields.ReadUint();
      [[fallthrough]];
    case FrameType::kPart:
      frame.body = fields.ReadRest();
      break;
    case FrameType::kSession:
      frame.body = fields.ReadBytes();
      break;
    case FrameType::kOutcome:
      frame.sequence = fields.ReadUint();
      frame.status = fields.ReadByte();
      frame.body = fields.ReadRest();
      break;
    case FrameType::kClosed:
      frame.status = fields.ReadByte();
      frame.sequence = fields.ReadUint();
      frame.body = fields.ReadText();
      break;
    case FrameType::kPosition:
      frame.is_gap = fields.ReadChoice(2) == 1;
      frame.cursor = fields.ReadBytes();
      break;
    case FrameType::kEvent:
      frame.cursor = fields.ReadBytes();
      frame.body = fields.ReadRest();
      break;
    default:
      break;
  }
}

void ReadFields(FieldReader& fields, GatewayFrame& frame) {
  switch (frame.type) {
    case FrameType::kWelcome:
      frame.caller = fields.ReadText();
      frame.body = fields.ReadText();
      frame.limits = {fields.ReadUint(), fields.ReadUint(), fields.ReadUint(), fields.ReadUint(),
                      fields.ReadUint()};
      frame.ticket = fields.ReadUint();
      break;
    case FrameType::kGateways:
      while (fields.HasBytes()) {
        frame.urls.push_back(fields.ReadText());
      }
      break;
    case FrameType::kPing:
      frame.id = fields.ReadUint();
      break;
    case FrameType::kResult:
      frame.id = fields.ReadUint();
      frame.status = fields.ReadByte();
      frame.fencing_token = fields.ReadUint64();
      frame.body = fields.ReadRest();
      break;
    case FrameType::kGoodbye:
      frame.status = fields.ReadByte();
      frame.action = static_cast<GoodbyeAction>(fields.ReadChoice(3));
      frame.delay_millis = fields.ReadUint();
      frame.body = fields.ReadText();
      break;
    default:
      if (IsChannelFrame(frame.type)) {
        frame.id = fields.ReadUint();
        ReadChannelFields(fields, frame);
      }
  }
}

}  // namespace

bool IsUtf8(std::string_view text) {
  for (std::size_t index = 0; index < text.size();) {
    std::uint32_t code = static_cast<std::uint8_t>(text[index++]);
    if (code < 0x80) {
      continue;
    }
    const std::size_t trail_count = code < 0xE0 ? 1 : code < 0xF0 ? 2 : 3;
    if (code < 0xC0 || code >= 0xF8 || trail_count > text.size() - index) {
      return false;
    }
    code &= 0x3FU >> trail_count;
    for (const char trail : text.substr(index, trail_count)) {
      if ((trail & 0xC0) != 0x80) {
        return false;
      }
      code = code << 6 | (static_cast<std::uint8_t>(trail) & 0x3FU);
    }
    index += trail_count;
    const std::uint32_t min_code = trail_count == 1 ? 0x80 : trail_count == 2 ? 0x800 : 0x10000;
    if (code < min_code || code > 0x10FFFF || (code >= 0xD800 && code <= 0xDFFF)) {
      return false;
    }
  }
  return true;
}

std::uint8_t FieldReader::ReadByte() {
  const std::string_view slice = ReadSlice(1);
  return slice.empty() ? 0 : static_cast<std::uint8_t>(slice[0]);
}

std::uint8_t FieldReader::ReadChoice(std::uint8_t count) {
  const std::uint8_t value = ReadByte();
  if (value < count) {
    return value;
  }
  SetFailed();
  return 0;
}

std::uint64_t FieldReader::ReadUint() {
  std::uint64_t value = 0;
  for (int shift = 0; shift < 56 && HasBytes(); shift += 7) {
    const std::uint64_t next = ReadByte();
    value |= (next & 0x7F) << shift;
    if (next < 0x80) {
      if ((next == 0 && shift > 0) || value > kMaxUint) {
        break;
      }
      return value;
    }
  }
  SetFailed();
  return 0;
}

std::uint64_t FieldReader::ReadUint64() {
  std::uint64_t value = 0;
  for (int shift = 0; shift < 64; shift += 8) {
    value |= std::uint64_t{ReadByte()} << shift;
  }
  return value;
}

std::string_view FieldReader::ReadSlice(std::uint64_t size) {
  if (size > bytes_.size()) {
    SetFailed();
    return {};
  }
  const std::string_view slice = bytes_.substr(0, static_cast<std::size_t>(size));
  bytes_.remove_prefix(slice.size());
  return slice;
}

std::string_view FieldReader::ReadText() {
  const std::string_view text = ReadBytes();
  if (IsUtf8(text)) {
    return text;
  }
  SetFailed();
  return {};
}

void FieldReader::SetFailed() {
  has_failed_ = true;
  bytes_ = {};
}

bool IsChannelFrame(FrameType type) {
  return (type >= FrameType::kState && type <= FrameType::kPart) || type == FrameType::kPosition ||
         type == FrameType::kEvent;
}

std::optional<GatewayFrame> ReadGatewayFrame(FieldReader& message) {
  GatewayFrame frame;
  frame.type = static_cast<FrameType>(message.ReadByte());
  FieldReader fields(message.ReadBytes());
  ReadFields(fields, frame);
  if (message.HasFailed() || fields.HasFailed()) {
    return std::nullopt;
  }
  return frame;
}

std::string EncodeHello(std::string_view stream, std::uint64_t epoch, std::string_view token,
                        std::string_view player, std::uint64_t ticket) {
  FieldWriter fields;
  fields.WriteUint(kProtocolVersion).WriteBytes(stream).WriteUint(epoch);
  fields.WriteBytes(token).WriteBytes(player).WriteUint(ticket);
  return fields.BuildFrame(ClientFrameType::kHello);
}

std::string EncodeToken(std::string_view token) {
  return FieldWriter().WriteBytes(token).BuildFrame(ClientFrameType::kToken);
}

std::string EncodePong(std::uint64_t ping_id, std::int64_t client_millis) {
  FieldWriter fields;
  fields.WriteUint(ping_id).WriteUint(static_cast<std::uint64_t>(client_millis));
  return fields.BuildFrame(ClientFrameType::kPong);
}

std::string EncodeRequest(std::uint64_t id, Operation operation, std::string_view actor,
                          std::string_view method, std::string_view body) {
  FieldWriter fields;
  fields.WriteUint(id).WriteByte(static_cast<std::uint8_t>(operation)).WriteBytes(actor);
  return fields.WriteBytes(method).WriteRest(body).BuildFrame(ClientFrameType::kRequest);
}

std::string EncodeWatch(std::uint64_t channel, std::string_view actor, std::uint64_t fencing_token,
                        std::uint64_t sequence) {
  FieldWriter fields;
  fields.WriteUint(channel).WriteBytes(actor).WriteUint64(fencing_token).WriteUint(sequence);
  return fields.BuildFrame(ClientFrameType::kWatch);
}

std::string EncodeBegin(std::uint64_t channel, std::string_view actor, std::string_view session,
                        std::uint64_t first_unconfirmed, std::uint64_t first_unsent) {
  FieldWriter fields;
  fields.WriteUint(channel).WriteBytes(actor).WriteBytes(session);
  fields.WriteUint(first_unconfirmed).WriteUint(first_unsent);
  return fields.BuildFrame(ClientFrameType::kBegin);
}

std::string EncodeInput(std::uint64_t channel, std::uint64_t sequence,
                        std::uint64_t confirmed_distance, bool expects_reply,
                        std::optional<std::int64_t> expiry_millis, std::string_view method,
                        std::string_view body) {
  FieldWriter fields;
  fields.WriteUint(channel).WriteUint(sequence).WriteUint(confirmed_distance);
  fields.WriteByte((expects_reply ? kReplyFlag : 0U) | (expiry_millis ? kExpiryFlag : 0U));
  if (expiry_millis) {
    fields.WriteUint(static_cast<std::uint64_t>(*expiry_millis));
  }
  return fields.WriteBytes(method).WriteRest(body).BuildFrame(ClientFrameType::kInput);
}

std::string EncodeClose(std::uint64_t channel) {
  return FieldWriter().WriteUint(channel).BuildFrame(ClientFrameType::kClose);
}

std::string EncodeLeave() { return FieldWriter().BuildFrame(ClientFrameType::kLeave); }

std::string EncodeSubscribe(std::uint64_t channel, std::string_view actor, bool is_oldest,
                            std::string_view cursor) {
  FieldWriter fields;
  fields.WriteUint(channel).WriteBytes(actor).WriteByte(is_oldest ? 1 : 0).WriteBytes(cursor);
  return fields.BuildFrame(ClientFrameType::kSubscribe);
}

std::string FormatHex(std::string_view bytes) {
  constexpr std::string_view hex_digits = "0123456789abcdef";
  std::string digits;
  for (const char byte : bytes) {
    digits += hex_digits[static_cast<std::uint8_t>(byte) >> 4U];
    digits += hex_digits[static_cast<std::uint8_t>(byte) & 0x0FU];
  }
  return digits;
}

std::optional<std::string> ParseHex(std::string_view digits) {
  std::string bytes;
  for (; digits.size() >= 2; digits.remove_prefix(2)) {
    std::uint8_t byte = 0;
    if (std::from_chars(digits.data(), digits.data() + 2, byte, 16).ptr != digits.data() + 2) {
      return std::nullopt;
    }
    bytes += static_cast<char>(byte);
  }
  return digits.empty() ? std::optional(bytes) : std::nullopt;
}

}  // namespace kinetra::internal
