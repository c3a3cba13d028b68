// Plays the example game until it has three coins. Usage: coin_race_bot [URL [MATCH]]
// For a gateway with tokens, set KINETRA_TOKEN.
#include <kinetra/beast_platform.h>
#include <kinetra/client.h>

#include <cstdlib>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

namespace {

using namespace std::chrono_literals;

/// A player moves 9 units in a tick, and takes a coin within 22.
constexpr int kDeadZone = 12;

int ChooseDirection(int distance) {
  return std::abs(distance) < kDeadZone ? 0 : distance > 0 ? 1 : -1;
}

/// Steers towards the coin, and returns the score.
int HandleUpdate(kinetra::Client& client, const std::string& match, const kinetra::Update& update) {
  nlohmann::json view = nlohmann::json::parse(update.body, nullptr, /*allow_exceptions=*/false);
  if (!view.is_object() || !view["you"].is_object()) {
    return 0;
  }
  const nlohmann::json& you = view["you"];
  const int x = ChooseDirection(view["arena"].value("coinX", 0) - you.value("x", 0));
  const int y = ChooseDirection(view["arena"].value("coinY", 0) - you.value("y", 0));
  if (x != you.value("directionX", 0) || y != you.value("directionY", 0)) {
    kinetra::InputOptions options;
    options.lifetime = 1s;  // A direction that arrives late does harm.
    client.SendNumberedInput(match, "steer", nlohmann::json{{"x", x}, {"y", y}}.dump(), options);
  }
  return you.value("score", 0);
}

}  // namespace

int main(int argc, char** argv) {
  kinetra::ClientOptions options;
  options.urls = {argc > 1 ? argv[1] : "http://127.0.0.1:7402"};
  if (const char* token = std::getenv("KINETRA_TOKEN")) {
    options.fetch_token = [token](const kinetra::TokenCallback& on_token) { on_token(token); };
  } else {
    options.player = "cpp";
  }
  options.on_refused = [](const kinetra::Outcome& refusal) {
    std::cerr << kinetra::GetStatusName(refusal.status) << ": " << refusal.message << '\n';
  };
  std::string error;
  const auto platform = kinetra::CreateBeastPlatform(error);
  const auto client = platform ? kinetra::Client::Create(options, platform, error) : nullptr;
  if (!client) {
    std::cerr << error << '\n';
    return 1;
  }

  // Watching a match takes a seat in it.
  const std::string match = std::string("match/") + (argc > 2 ? argv[2] : "lobby");
  int score = 0;
  kinetra::WatchListener listener;
  listener.on_update = [&](const kinetra::Update& update) {
    score = HandleUpdate(*client, match, update);
    if (score >= 3) {
      client->Close();
    }
  };
  client->Watch(match, listener);
  for (; !client->IsClosed(); std::this_thread::sleep_for(16ms)) {
    client->Pump();
    if (client->GetLastFailure() != error) {
      error = client->GetLastFailure();
      std::cerr << error << '\n';
    }
  }
  std::cout << "score=" << score << '\n';
  return score >= 3 ? 0 : 1;
}
