#include "fuzz_targets.h"

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <numeric>

#include "delta.h"
#include "fake_platform.h"
#include "frames.h"
#include "gateway_list.h"

namespace kinetra::test {
namespace {

using internal::FieldReader;

void CheckProperty(bool holds, const char* property) {
  if (!holds) {
    std::fprintf(stderr, "violated: %s\n", property);
    std::abort();
  }
}

void CheckUrl(std::string_view url) {
  if (const std::optional<Endpoint> endpoint = internal::ParseGatewayUrl(url)) {
    CheckProperty(endpoint->url.find_first_of(" \r\n") == std::string::npos, "a URL is one word");
    const std::optional<Endpoint> reparsed = internal::ParseGatewayUrl(endpoint->url);
    CheckProperty(reparsed && reparsed->host == endpoint->host && reparsed->port == endpoint->port,
                  "a URL agrees with its host and port");
  }
}

/// Applies the edits one byte at a time, with signed positions, as the specification reads.
std::optional<std::string> ApplyEditsNaively(const std::string& base, std::string_view edits) {
  const auto base_size = static_cast<std::int64_t>(base.size());
  std::string result;
  std::int64_t position = 0;
  for (FieldReader reader(edits); reader.HasBytes();) {
    for (std::uint64_t count = reader.ReadUint(); count > 0; count--) {
      if (position == base_size) {
        return std::nullopt;
      }
      result += base[static_cast<std::size_t>(position++)];
    }
    const std::uint64_t token = reader.ReadByte();
    std::uint64_t insert_size = token / 16 + (token / 16 == 15 ? reader.ReadUint() : 0);
    const auto code =
        static_cast<std::int64_t>(token % 16 + (token % 16 == 15 ? reader.ReadUint() : 0));
    for (; insert_size > 0 && !reader.HasFailed(); insert_size--, position++) {
      result += static_cast<char>(reader.ReadByte());
    }
    position += code % 2 == 0 ? code / 2 : -(code + 1) / 2;
    if (reader.HasFailed() || position < 0 || position > base_size) {
      return std::nullopt;
    }
  }
  return result + base.substr(static_cast<std::size_t>(position));
}

/// A game that counts the outcomes of each of its messages.
class Game {
 public:
  explicit Game(const std::shared_ptr<FakePlatform>& platform) : platform_(*platform) {
    ClientOptions options;
    options.urls = {"http://a.example"};
    std::string error;
    client_ = Client::Create(options, platform, error);
  }

  void RunAction(std::uint8_t action) {
    const std::string actor = "a/" + std::to_string(action >> 6);
    switch (action % 8) {
      case 0:
        client_->Call(actor, "m", "", AddMessage());
        break;
      case 1:
      case 2:
        client_->SendNumberedInput(actor, "m", std::string(action / 2U, 'x'),
                                   {std::chrono::milliseconds(500), true, AddMessage()});
        break;
      case 3:
        client_->Watch(actor, {});
        break;
      case 4:
        client_->Subscribe(actor, {});
        break;
      case 5:
        client_->Cancel(ChannelId{action / 32U});
        break;
      case 6:
        client_->MoveNear(actor);
        break;
      default:
        platform_.AdvanceTime(*client_, action * 20);
    }
  }

  void DeliverMessage(std::string_view message) {
    if (!client_->IsConnected()) {
      platform_.AcceptConnection(*client_);
    }
    platform_.DeliverMessage(std::string(message));
    client_->Pump();
  }

  /// Closes the client, and returns whether any message was handled.
  bool Finish() {
    client_->Close();
    platform_.now_millis += 5'000;
    client_->Pump();
    client_->Pump();
    CheckProperty(client_->IsClosed(), "a client is closed after the request timeout");
    CheckProperty(std::all_of(outcome_counts_.begin(), outcome_counts_.end(),
                              [](int count) { return count == 1; }),
                  "each message has one outcome");
    return has_ok_outcome_;
  }

 private:
  OutcomeCallback AddMessage() {
    outcome_counts_.push_back(0);
    return [this, index = outcome_counts_.size() - 1](const Outcome& outcome) {
      outcome_counts_[index]++;
      has_ok_outcome_ = has_ok_outcome_ || outcome.IsOk();
    };
  }

  FakePlatform& platform_;
  std::vector<int> outcome_counts_;
  std::unique_ptr<Client> client_;
  bool has_ok_outcome_ = false;
};

}  // namespace

bool FuzzFrames(std::string_view message) {
  std::size_t decoded_size = 0;
  for (FieldReader reader(message); reader.HasBytes();) {
    const std::optional<internal::GatewayFrame> frame = internal::ReadGatewayFrame(reader);
    if (!frame) {
      return false;
    }
    // The copies let the sanitizer check the views.
    decoded_size += 2 + std::string(frame->body).size() + std::string(frame->cursor).size();
    for (const std::string_view url : frame->urls) {
      decoded_size += 1 + url.size();
      CheckUrl(url);
    }
    CheckProperty(std::max({frame->id, frame->sequence, frame->delay_millis}) <= internal::kMaxUint,
                  "a uint is below 2^53");
  }
  CheckProperty(decoded_size <= message.size(), "frames are no larger than their message");
  return true;
}

bool FuzzDelta(std::string_view input) {
  constexpr std::size_t max_size = 300;
  FieldReader reader(input);
  std::string base(reader.ReadByte(), '\0');
  std::iota(base.begin(), base.end(), std::uint8_t{0});
  const std::string_view edits = reader.ReadRest();
  const std::optional<std::string> result = internal::ApplyEdits(base, edits, max_size);
  const std::optional<std::string> expected = ApplyEditsNaively(base, edits);
  CheckProperty(expected && expected->size() <= max_size ? result == expected : !result,
                "a delta agrees with the specification");
  return result.has_value();
}

bool FuzzClient(std::string_view input) {
  Game game(std::make_shared<FakePlatform>());
  for (FieldReader reader(input); reader.HasBytes();) {
    game.RunAction(reader.ReadByte());
    game.DeliverMessage(reader.ReadSlice(reader.ReadByte()));
  }
  return game.Finish();
}

}  // namespace kinetra::test
