// Lets the conformance suite command this client; clients/conformance/README.md specifies the
// lines.
#include <kinetra/beast_platform.h>
#include <kinetra/client.h>
#include <openssl/evp.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <iostream>
#include <map>
#include <utility>

namespace {

using kinetra::Outcome;
using Words = std::vector<std::string>;

constexpr int kPumpIntervalMillis = 5;

Words SplitText(const std::string& text, char separator) {
  Words words(1);
  for (const char character : text) {
    if (character == separator) {
      words.emplace_back();
    } else {
      words.back() += character;
    }
  }
  return words;
}

/// Applies OpenSSL's encoder or decoder of Base64.
std::string ConvertBase64(const std::string& input, decltype(&EVP_EncodeBlock) convert) {
  std::string output(2 * input.size() + 4, '\0');
  const int size =
      convert(reinterpret_cast<unsigned char*>(output.data()),
              reinterpret_cast<const unsigned char*>(input.data()), static_cast<int>(input.size()));
  return output.substr(0, static_cast<std::size_t>(size));
}

std::string EncodeBody(const std::string& body) { return ConvertBase64(body, EVP_EncodeBlock); }

std::string DecodeBody(const std::string& text) {
  const std::string padded = ConvertBase64(text, EVP_DecodeBlock);
  const auto padding_size = static_cast<std::size_t>(std::count(text.begin(), text.end(), '='));
  return padded.substr(0, padded.size() - padding_size);
}

template <typename... Rest>
void PrintLine(const char* type, const Rest&... words) {
  std::cout << std::boolalpha << type;
  ((std::cout << ' ' << words), ...);
  std::cout << '\n';
}

const char* FormatStatus(const Outcome& outcome) {
  return outcome.IsOk() ? "ok" : kinetra::GetStatusName(outcome.status);
}

kinetra::OutcomeCallback CreateOutcomePrinter(const std::string& id) {
  return [id](const Outcome& outcome) {
    PrintLine("outcome", id, FormatStatus(outcome), outcome.fencing_token,
              EncodeBody(outcome.IsOk() ? outcome.reply : outcome.message));
  };
}

kinetra::OutcomeCallback CreateEndPrinter(const std::string& actor) {
  return [actor](const Outcome& refusal) { PrintLine("ended", actor, FormatStatus(refusal)); };
}

kinetra::ChannelId WatchActor(kinetra::Client& client, const std::string& actor) {
  return client.Watch(actor, {[actor](const kinetra::Update& update) {
                                PrintLine("update", actor, update.fencing_token, update.sequence,
                                          EncodeBody(update.body));
                              },
                              [actor] { PrintLine("detached", actor); }, CreateEndPrinter(actor)});
}

kinetra::ChannelId SubscribeTo(kinetra::Client& client, const std::string& topic,
                               const std::string& start) {
  kinetra::TopicListener listener{[topic](const kinetra::TopicEvent& event) {
                                    PrintLine("event", topic, event.cursor, EncodeBody(event.body));
                                  },
                                  [topic](const kinetra::TopicPosition& position) {
                                    PrintLine("position", topic, position.cursor, position.is_gap);
                                  },
                                  CreateEndPrinter(topic)};
  const bool is_cursor = start != "next" && start != "oldest";
  return client.Subscribe(topic, std::move(listener), {is_cursor ? start : "", start == "oldest"});
}

struct Adapter {
  void RunCommand(const Words& words) {
    const std::string& command = words[0];
    const std::string& id = words[1];
    if (command == "token") {
      on_token(id == "-" ? std::nullopt : std::optional(id));
    } else if (command == "call") {
      client->Call(words[2], words[3], DecodeBody(words[4]), CreateOutcomePrinter(id));
    } else if (command == "tell") {
      PrintLine("answer", id, client->Tell(words[2], words[3], DecodeBody(words[4])));
    } else if (command == "input") {
      kinetra::InputOptions options{std::nullopt, words[6] == "true", CreateOutcomePrinter(id)};
      if (words[5] != "-") {
        options.lifetime = std::chrono::milliseconds(std::stoi(words[5]));
      }
      client->SendNumberedInput(words[2], words[3], DecodeBody(words[4]), std::move(options));
    } else if (command == "create") {
      client->CreateActor(words[2], CreateOutcomePrinter(id));
    } else if (command == "lookup") {
      client->LookUpActor(words[2], CreateOutcomePrinter(id));
    } else if (command == "move") {
      client->MoveNear(words[2], [id](bool has_begun) { PrintLine("answer", id, has_begun); });
    } else if (command == "watch") {
      channels_by_actor[id] = WatchActor(*client, id);
    } else if (command == "subscribe") {
      channels_by_actor[id] = SubscribeTo(*client, id, words[2]);
    } else if (command == "cancel" || command == "unsubscribe") {
      client->Cancel(channels_by_actor[id]);
    } else {
      std::cerr << "command=" << command << " is unknown\n";
      std::abort();
    }
  }

  /// Waits briefly for commands and runs them. The end of the input closes the client.
  void ReadCommands() {
    pollfd input{has_input_ended ? -1 : STDIN_FILENO, POLLIN, 0};
    if (poll(&input, 1, kPumpIntervalMillis) <= 0) {
      return;
    }
    std::array<char, 65'536> buffer{};
    const ssize_t size = read(STDIN_FILENO, buffer.data(), buffer.size());
    if (size <= 0) {
      has_input_ended = true;
      client->Close();
      return;
    }
    Words lines =
        SplitText(partial_line.append(buffer.data(), static_cast<std::size_t>(size)), '\n');
    partial_line = lines.back();
    lines.pop_back();
    for (const std::string& line : lines) {
      RunCommand(SplitText(line, ' '));
    }
  }

  std::unique_ptr<kinetra::Client> client;
  kinetra::TokenCallback on_token;
  std::map<std::string, kinetra::ChannelId> channels_by_actor;
  std::string partial_line;
  bool has_input_ended = false;
};

}  // namespace

int main(int argc, char** argv) {
  const Words arguments(argv + 1, argv + argc);
  Adapter adapter;
  kinetra::ClientOptions options;
  options.urls = SplitText(arguments.at(0), ',');
  options.discovers_gateways = arguments.at(1) == "true";
  options.request_timeout = std::chrono::milliseconds(std::stoi(arguments.at(2)));
  options.fetch_token = [&](kinetra::TokenCallback on_token) {
    adapter.on_token = std::move(on_token);
    PrintLine("token");
  };
  options.on_connection_changed = [](bool is_connected) {
    PrintLine(is_connected ? "connected" : "disconnected");
  };
  options.on_refused = [](const Outcome& refusal) { PrintLine("refused", FormatStatus(refusal)); };
  std::string error;
  adapter.client = kinetra::Client::Create(options, kinetra::CreateBeastPlatform(error), error);
  if (!adapter.client) {
    std::cerr << error << '\n';
    return 1;
  }
  while (!adapter.has_input_ended || !adapter.client->IsClosed()) {
    adapter.ReadCommands();
    adapter.client->Pump();
    std::cout.flush();
  }
  return 0;
}
