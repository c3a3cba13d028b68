// The CMake target kinetra::client. Each callback in this file may be empty.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "kinetra/platform.h"
#include "kinetra/types.h"

namespace kinetra {

using OutcomeCallback = std::function<void(const Outcome&)>;

/// Takes a token, or nullopt after a failure. Any thread may call it, also after the client's end.
using TokenCallback = std::function<void(std::optional<std::string>)>;

struct ClientOptions {
  /// The gateways, such as "https://game.example"; one is used at a time.
  std::vector<std::string> urls;
  /// Begins to fetch a token. It runs for every connection, and again before the token expires.
  std::function<void(TokenCallback)> fetch_token;
  /// The player id, for a gateway on loopback that requires no tokens.
  std::string player;
  /// Whether the client also fails over to the gateways that a gateway names.
  bool discovers_gateways = true;
  /// How long a request waits for a connection, and then for its result.
  std::chrono::milliseconds request_timeout{5'000};
  /// How long a new connection may be silent before the client tries the next gateway.
  std::chrono::milliseconds connect_timeout{3'000};
  /// Gets each change of IsConnected.
  std::function<void(bool is_connected)> on_connection_changed;
  /// Gets the refusals of a connection, and of messages and channels without a callback.
  OutcomeCallback on_refused;
};

struct InputOptions {
  /// After this time, of at most a day, the input is refused as expired instead of applied.
  std::optional<std::chrono::milliseconds> lifetime;
  /// Whether the outcome has the actor's reply.
  bool expects_reply = false;
  OutcomeCallback on_outcome;
};

struct WatchListener {
  /// Gets each state. The first one after a detachment may repeat the latest.
  std::function<void(const Update&)> on_update;
  /// The activation or the connection has ended, and the watch continues.
  std::function<void()> on_detached;
  /// The watch has ended.
  OutcomeCallback on_refused;
};

struct TopicListener {
  std::function<void(const TopicEvent&)> on_event;
  /// The subscription has begun or resumed, possibly after a gap.
  std::function<void(const TopicPosition&)> on_position;
  /// The subscription has ended.
  OutcomeCallback on_refused;
};

struct TopicStart {
  /// The cursor after which to continue, or empty.
  std::string cursor;
  /// Without a cursor, whether to begin with the oldest retained event instead of the next one.
  bool is_oldest = false;
};

/// Names a watch or a subscription.
enum class ChannelId : std::uint64_t {};

/// Calls and watches actors, which are named "kind/name". It connects to one gateway at a time,
/// moves to the next when that one fails, and continues its watches, subscriptions and inputs
/// there.
///
/// Use it from one thread, and call Pump there in every frame. Callbacks run only inside Pump, and
/// may call or destroy the client.
class Client {
 public:
  /// Returns a client that begins to connect at its first Pump, or null with the cause in `error`.
  static std::unique_ptr<Client> Create(ClientOptions options, std::shared_ptr<Platform> platform,
                                        std::string& error);

  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;

  /// Ends the connection at once, and runs no callback. Close is the orderly end.
  ~Client();

  /// Reads what has arrived, applies the timeouts and runs the callbacks, without blocking.
  void Pump();

  /// Returns whether a gateway takes requests at the moment.
  bool IsConnected() const;

  /// Returns why the last connection or attempt ended, such as an untrusted certificate, or "".
  std::string GetLastFailure() const;

  /// Calls a method of an actor, at most once. While disconnected, it waits for a connection.
  void Call(std::string actor, std::string method, std::string body, OutcomeCallback on_outcome);

  /// Sends a one-way message, at most once. Returns false, and sends nothing, while disconnected.
  bool Tell(std::string actor, std::string method, std::string body);

  /// Sends a numbered input, and repeats it on each new connection until it has its outcome. The
  /// actor handles this client's inputs in order, and none twice.
  void SendNumberedInput(const std::string& actor, std::string method, std::string body,
                         InputOptions options = {});

  /// Starts an actor. kAlreadyExists refuses all callers but one.
  void CreateActor(std::string actor, OutcomeCallback on_outcome);

  /// Finds the fencing token of an actor's current activation, without starting one.
  void LookUpActor(std::string actor, OutcomeCallback on_outcome);

  /// Moves to the gateway on the actor's node or machine, if that is another one. Pending requests
  /// end first, and watches and inputs continue there.
  void MoveNear(std::string actor, std::function<void(bool has_begun)> on_decided = {});

  /// Receives the states that an actor publishes. A client watches each actor at most once.
  ChannelId Watch(std::string actor, WatchListener listener);

  /// Receives each event of a topic once and in order, or a gap for those that are not retained.
  ChannelId Subscribe(std::string topic, TopicListener listener, const TopicStart& start = {});

  /// Ends a watch or a subscription, whose callbacks then run no more.
  void Cancel(ChannelId channel);

  /// Ends every channel, request and input. Continue to pump until IsClosed, for at most the
  /// request timeout, so that the gateway reads the last messages.
  void Close();

  /// Returns whether the socket has ended and the last callback has run, after Close or after a
  /// gateway has told the client to stop.
  bool IsClosed() const;

 private:
  struct State;

  explicit Client(std::shared_ptr<State> state);

  std::shared_ptr<State> state_;
};

}  // namespace kinetra
