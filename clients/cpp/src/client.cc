// Defers the game's callbacks to the end of Pump, so that none of them interrupts the core.
#include "kinetra/client.h"

#include <deque>
#include <set>
#include <string_view>
#include <utility>

#include "client_core.h"
#include "outcomes.h"

namespace kinetra {
namespace {

using internal::CreateOutcome;
using internal::Operation;

constexpr std::chrono::milliseconds kMaxDuration = std::chrono::hours(24);
/// The channel of a callback that nothing cancels.
constexpr std::uint64_t kNoChannel = 0;

/// Returns the first error in `options`, or "" with the parsed URLs in `endpoints`.
std::string CheckOptions(const ClientOptions& options, std::vector<Endpoint>& endpoints) {
  for (const std::string& url : options.urls) {
    std::optional<Endpoint> endpoint = internal::ParseGatewayUrl(url);
    if (!endpoint) {
      return "url=" + url + " must be a gateway's, such as https://game.example:7402";
    }
    endpoints.push_back(std::move(*endpoint));
  }
  for (const auto timeout : {options.request_timeout, options.connect_timeout}) {
    if (timeout.count() <= 0 || timeout > kMaxDuration) {
      return "timeout=" + std::to_string(timeout.count()) +
             " ms must be positive, and at most a day";
    }
  }
  if (const std::optional<Outcome> refusal = internal::CheckNames({options.player})) {
    return "player is invalid: " + refusal->message;
  }
  return endpoints.empty() ? "urls must contain at least one gateway" : "";
}

/// The only JSON that the client reads: one field of a lookup's result.
std::string_view FindGatewayUrl(std::string_view json) {
  constexpr std::string_view prefix = R"("gateway":")";
  const std::size_t start = json.find(prefix);
  if (start == std::string_view::npos) {
    return {};
  }
  json.remove_prefix(start + prefix.size());
  return json.substr(0, json.find('"'));
}

}  // namespace

struct Client::State {
  struct Callback {
    std::uint64_t channel = kNoChannel;
    std::function<void()> run;
  };

  /// Returns a function that queues `callback`, which runs unless `channel` has ended by then.
  template <typename... Arguments>
  std::function<void(Arguments...)> DeferCallback(std::function<void(Arguments...)> callback,
                                                  std::uint64_t channel = kNoChannel) {
    // A callback that has state must stay one object.
    auto shared = std::make_shared<std::function<void(Arguments...)>>(std::move(callback));
    return [this, shared, channel](Arguments... arguments) {
      if (*shared) {
        callbacks.push_back({channel, [shared, arguments...] { (*shared)(arguments...); }});
      }
    };
  }

  OutcomeCallback DeferOutcome(OutcomeCallback callback) {
    if (callback) {
      return DeferCallback(std::move(callback));
    }
    return [this](const Outcome& outcome) {
      if (outcome.IsRefused()) {
        callbacks.push_back({kNoChannel, [this, outcome] { on_refused(outcome); }});
      }
    };
  }

  /// Defers the last callback of `channel`.
  OutcomeCallback DeferRefusal(OutcomeCallback callback, std::uint64_t channel) {
    return DeferCallback<const Outcome&>(
        OutcomeCallback([this, callback = std::move(callback), channel](const Outcome& refusal) {
          active_channels.erase(channel);
          (callback ? callback : on_refused)(refusal);
        }),
        channel);
  }

  std::uint64_t AddChannel() {
    const std::uint64_t channel = core->GetChannels().AllocateNumber();
    active_channels.insert(channel);
    return channel;
  }

  void SendRequest(Operation operation, std::string actor, std::string method, std::string body,
                   OutcomeCallback on_outcome) {
    core->SendRequest({operation, std::move(actor), std::move(method), std::move(body),
                       DeferOutcome(std::move(on_outcome)), 0});
  }

  std::shared_ptr<Platform> platform;
  OutcomeCallback on_refused;
  std::deque<Callback> callbacks;
  /// The watches and subscriptions whose callbacks may run.
  std::set<std::uint64_t> active_channels;
  std::optional<internal::ClientCore> core;
  bool is_destroyed = false;
};

std::unique_ptr<Client> Client::Create(ClientOptions options, std::shared_ptr<Platform> platform,
                                       std::string& error) {
  std::vector<Endpoint> endpoints;
  if (!platform) {
    // The platform's factory may have put the cause there.
    error = "platform must not be null" + (error.empty() ? "" : ": " + error);
    return nullptr;
  }
  error = CheckOptions(options, endpoints);
  if (!error.empty()) {
    return nullptr;
  }
  if (!options.fetch_token) {
    options.fetch_token = [](const TokenCallback& on_token) { on_token(""); };
  }
  if (!options.on_refused) {
    options.on_refused = [](const Outcome& /*refusal*/) {};
  }
  auto state = std::make_shared<State>();
  state->platform = std::move(platform);
  state->on_refused = std::exchange(options.on_refused, state->DeferOutcome(nullptr));
  options.fetch_token = state->DeferCallback(std::move(options.fetch_token));
  options.on_connection_changed = state->DeferCallback(std::move(options.on_connection_changed));
  state->core.emplace(std::move(options), endpoints, *state->platform);
  return std::unique_ptr<Client>(new Client(std::move(state)));
}

Client::Client(std::shared_ptr<State> state) : state_(std::move(state)) {}

Client::~Client() { state_->is_destroyed = true; }

void Client::Pump() {
  // A callback may destroy this object.
  const std::shared_ptr<State> state = state_;
  state->core->Poll();
  // Callbacks that these queue wait for the next Pump, so a retry on each refusal cannot spin here.
  for (std::size_t count = state->callbacks.size();
       count > 0 && !state->callbacks.empty() && !state->is_destroyed; count--) {
    const State::Callback callback = std::move(state->callbacks.front());
    state->callbacks.pop_front();
    if (callback.channel == kNoChannel || state->active_channels.count(callback.channel) != 0) {
      callback.run();
    }
  }
}

bool Client::IsConnected() const { return state_->core->IsConnected(); }

std::string Client::GetLastFailure() const { return state_->core->GetLastFailure(); }

void Client::Call(std::string actor, std::string method, std::string body,
                  OutcomeCallback on_outcome) {
  state_->SendRequest(Operation::kCall, std::move(actor), std::move(method), std::move(body),
                      std::move(on_outcome));
}

bool Client::Tell(std::string actor, std::string method, std::string body) {
  if (!IsConnected()) {
    return false;
  }
  state_->SendRequest(Operation::kTell, std::move(actor), std::move(method), std::move(body), {});
  return true;
}

void Client::SendNumberedInput(const std::string& actor, std::string method, std::string body,
                               InputOptions options) {
  internal::Input input{std::move(method), std::move(body), options.expects_reply, std::nullopt,
                        state_->DeferOutcome(std::move(options.on_outcome))};
  if (options.lifetime) {
    if (options.lifetime->count() < 0 || *options.lifetime > kMaxDuration) {
      input.on_outcome(CreateOutcome(Status::kMalformed,
                                     "lifetime=" + std::to_string(options.lifetime->count()) +
                                         " ms must be between 0 and a day"));
      return;
    }
    input.expiry_millis = state_->platform->GetMillis() + options.lifetime->count();
  }
  state_->core->GetChannels().AddInput(actor, std::move(input));
}

void Client::CreateActor(std::string actor, OutcomeCallback on_outcome) {
  state_->SendRequest(Operation::kCreate, std::move(actor), "", "", std::move(on_outcome));
}

void Client::LookUpActor(std::string actor, OutcomeCallback on_outcome) {
  state_->SendRequest(Operation::kLookup, std::move(actor), "", "", std::move(on_outcome));
}

void Client::MoveNear(std::string actor, std::function<void(bool)> on_decided) {
  LookUpActor(std::move(actor), [this, on_decided = std::move(on_decided)](const Outcome& outcome) {
    const bool has_begun = state_->core->TryMoveTo(FindGatewayUrl(outcome.reply));
    if (on_decided) {
      on_decided(has_begun);
    }
  });
}

ChannelId Client::Watch(std::string actor, WatchListener listener) {
  const std::uint64_t channel = state_->AddChannel();
  state_->core->GetChannels().AddWatch(
      channel, std::move(actor),
      {state_->DeferCallback(std::move(listener.on_update), channel),
       state_->DeferCallback(std::move(listener.on_detached), channel),
       state_->DeferRefusal(std::move(listener.on_refused), channel)});
  return ChannelId{channel};
}

ChannelId Client::Subscribe(std::string topic, TopicListener listener, const TopicStart& start) {
  const std::uint64_t channel = state_->AddChannel();
  state_->core->GetChannels().AddSubscription(
      channel, std::move(topic),
      {state_->DeferCallback(std::move(listener.on_event), channel),
       state_->DeferCallback(std::move(listener.on_position), channel),
       state_->DeferRefusal(std::move(listener.on_refused), channel)},
      start);
  return ChannelId{channel};
}

void Client::Cancel(ChannelId channel) {
  state_->active_channels.erase(static_cast<std::uint64_t>(channel));
  state_->core->GetChannels().CancelReceiver(static_cast<std::uint64_t>(channel));
}

void Client::Close() {
  state_->active_channels.clear();
  state_->core->Stop(CreateOutcome(Status::kUnavailable, "the client was closed"));
}

bool Client::IsClosed() const { return state_->core->IsStopped() && state_->callbacks.empty(); }

}  // namespace kinetra
