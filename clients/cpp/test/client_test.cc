// What only this client has: lifetimes, pumping and URLs. The conformance suite covers the
// protocol.
#include "kinetra/client.h"

#include <doctest/doctest.h>

#include <ostream>
#include <thread>

#include "fake_platform.h"
#include "gateway_list.h"

namespace kinetra::test {
namespace {

using Log = std::vector<std::string>;

std::string EncodeState(char channel, char body) {
  return {0x45, 11, channel, 1, 0, 0, 0, 0, 0, 0, 0, 1, body};
}

struct Fixture {
  Fixture() {
    options.urls = {"https://a.example"};
    options.on_refused = [this](const Outcome& refusal) {
      log.emplace_back(GetStatusName(refusal.status));
    };
  }

  void Connect() {
    client = Client::Create(options, platform, error);
    platform->AcceptConnection(*client);
    CHECK(client->IsConnected());
  }

  std::shared_ptr<FakePlatform> platform = std::make_shared<FakePlatform>();
  ClientOptions options;
  std::string error;
  Log log;
  std::unique_ptr<Client> client;
};

TEST_CASE_FIXTURE(Fixture, "runs no further callback once one has cancelled its watch") {
  Connect();
  ChannelId channel{};
  WatchListener listener;
  listener.on_update = [&](const Update& update) {
    log.push_back(update.body);
    client->Cancel(channel);
  };
  channel = client->Watch("a/a", listener);
  platform->DeliverMessage(EncodeState(1, 'a') + EncodeState(1, 'b'));
  client->Pump();
  CHECK(log == Log{"a"});
}

TEST_CASE_FIXTURE(Fixture, "lets a callback keep state, pump, and destroy the client") {
  Connect();
  WatchListener listener;
  listener.on_update = [this, count = 0](const Update& update) mutable {
    log.push_back(update.body);
    if (++count == 1) {
      client->Pump();
    } else {
      client.reset();
    }
  };
  client->Watch("a/a", listener);
  platform->DeliverMessage(EncodeState(1, 'a') + EncodeState(1, 'b') + EncodeState(1, 'c'));
  client->Pump();
  CHECK(log == Log{"a", "b"});
  CHECK(platform.use_count() == 1);
}

TEST_CASE_FIXTURE(Fixture, "returns from Pump although a callback repeats its refused call") {
  Connect();
  OutcomeCallback repeat_call = [&](const Outcome& outcome) {
    log.emplace_back(GetStatusName(outcome.status));
    client->Call("a/\xff", "m", "", repeat_call);
  };
  client->Call("a/\xff", "m", "", repeat_call);
  CHECK(log.empty());
  client->Pump();
  CHECK(log == Log{"malformed"});
}

TEST_CASE_FIXTURE(Fixture, "refuses invalid arguments, and reports those without a callback") {
  Connect();
  client->Watch("a/a", {});
  client->Watch("a/a", {});
  client->Subscribe("t/a", {}, {"0g", false});
  client->SendNumberedInput("a/a", "m", "", {std::chrono::milliseconds(-1), false, {}});
  platform->queued_size = 17 << 20;
  client->Tell("a/a", "m", "");
  client->Pump();
  CHECK(log == Log{"already_exists", "malformed", "malformed", "overloaded"});
}

TEST_CASE_FIXTURE(Fixture, "takes a token from another thread, also after its end") {
  TokenCallback last_callback;
  options.fetch_token = [&](const TokenCallback& on_token) {
    last_callback = on_token;
    std::thread(on_token, "secret").join();
  };
  Connect();
  CHECK(platform->sent_messages.at(0).find("secret") != std::string::npos);
  client.reset();
  last_callback("late");
}

TEST_CASE_FIXTURE(Fixture, "blames no gateway for a pause of the game") {
  Connect();
  platform->now_millis += 60'000;
  client->Pump();
  CHECK(client->IsConnected());
  platform->AdvanceTime(*client, 2'100);
  CHECK(client->GetLastFailure() == "wss://a.example/v2/websocket: the gateway is silent");
}

TEST_CASE_FIXTURE(Fixture, "follows no advice from TLS to plain text") {
  Connect();
  platform->DeliverMessage(std::string{0x42, 15, 6} + "ws://b" + '\x07' + "wss://c");
  platform->AdvanceTime(*client, 7'000);
  CHECK(platform->opened_urls == Log{"wss://a.example/v2/websocket", "wss://c/v2/websocket",
                                     "wss://a.example/v2/websocket"});
}

TEST_CASE_FIXTURE(Fixture, "names the invalid option") {
  options.urls = {"game.example:7402"};
  CHECK(!Client::Create(options, platform, error));
  CHECK(error.find("url=game.example:7402") == 0);
  options.urls.clear();
  CHECK(!Client::Create(options, platform, error));
  CHECK(error == "urls must contain at least one gateway");
}

TEST_CASE("parses URLs as people write them") {
  const auto describe_url = [](const char* url) {
    const std::optional<Endpoint> endpoint = internal::ParseGatewayUrl(url);
    return endpoint ? endpoint->url + " " + endpoint->host + " " + std::to_string(endpoint->port)
                    : "";
  };
  CHECK(describe_url(" HTTPS://Game.Example:443/Eu/?a#b\r\n") ==
        "wss://game.example/Eu/v2/websocket game.example 443");
  CHECK(describe_url("http://[::1]:7402") == "ws://[::1]:7402/v2/websocket ::1 7402");
  for (const char* url :
       {"", "http", "http://", "ftp://a", "http://a:", "http://a:65536", "http://a:1x",
        "http://a@b", "http://[::1", "http://[]", "http://a/b\r\nc: d"}) {
    CHECK_MESSAGE(describe_url(url).empty(), url);
  }
}

}  // namespace
}  // namespace kinetra::test
