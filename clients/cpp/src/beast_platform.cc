#include "kinetra/beast_platform.h"

#include <openssl/x509v3.h>

#include <algorithm>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/ssl.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <deque>
#include <list>
#include <random>
#include <type_traits>
#include <utility>

#include "frames.h"

#ifdef BOOST_NO_EXCEPTIONS
// Boost requires these without exceptions. Only exhausted resources reach them, because this file
// uses the overloads with error codes. They are weak, so that a program may have its own.
#ifdef __GNUC__
#define KINETRA_WEAK __attribute__((weak))
#else
#define KINETRA_WEAK
#endif
namespace boost {
KINETRA_WEAK void throw_exception(const std::exception& exception) {
  std::fprintf(stderr, "Boost has failed: %s\n", exception.what());
  std::abort();
}
KINETRA_WEAK void throw_exception(const std::exception& exception, const source_location& /*at*/) {
  throw_exception(exception);
}
}  // namespace boost
#endif

namespace kinetra {
namespace {

namespace asio = boost::asio;
namespace websocket = boost::beast::websocket;
using Error = boost::system::error_code;
using Tcp = asio::ip::tcp;

/// A socket that reports a failed write as complete. Beast would otherwise cancel its reads, and
/// discard the results and the GOODBYE that a closed gateway has sent. The read reports the end.
class TcpStream : public Tcp::socket {
 public:
  explicit TcpStream(asio::io_context& context) : Tcp::socket(context) {}

  template <typename Buffers, typename Handler>
  // NOLINTNEXTLINE(readability-identifier-naming): Asio prescribes the name.
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    Tcp::socket::async_write_some(
        buffers, [handler = std::forward<Handler>(handler),
                  total_size = asio::buffer_size(buffers)](Error error, std::size_t size) mutable {
          std::move(handler)(Error(), error ? total_size : size);
        });
  }
};

template <typename Handler>
// NOLINTNEXTLINE(readability-identifier-naming): Beast prescribes the name.
void async_teardown(boost::beast::role_type role, TcpStream& stream, Handler&& handler) {
  websocket::async_teardown(role, static_cast<Tcp::socket&>(stream),
                            std::forward<Handler>(handler));
}

using TlsStream = asio::ssl::stream<TcpStream>;

/// Queued frames are joined up to this size, which every gateway accepts in one message.
constexpr std::size_t kMaxJoinedSize = 16 << 10;

/// The time after which the next address of a host name is tried too.
constexpr std::chrono::milliseconds kAttemptDelay{250};

/// The state of one WebSocket, which its pending handlers keep alive.
template <typename Transport>
class Connection : public std::enable_shared_from_this<Connection<Transport>> {
 public:
  template <typename... Arguments>
  Connection(Endpoint endpoint, asio::io_context& context, Arguments&... arguments)
      : endpoint_(std::move(endpoint)),
        resolver_(context),
        attempt_timer_(context),
        stream_(context, arguments...) {
    stream_.binary(true);
    stream_.auto_fragment(false);
    stream_.read_message_max(internal::kMaxBodySize);
  }

  void Open() {
    Error error;
    const asio::ip::address address = asio::ip::make_address(endpoint_.host, error);
    is_named_ = error.failed();
    if (!is_named_) {
      // An address need not queue behind a lookup that hangs.
      ConnectTo(Tcp::resolver::results_type::create({address, endpoint_.port}, "", ""));
      return;
    }
    resolver_.async_resolve(
        endpoint_.host, std::to_string(endpoint_.port), Tcp::resolver::numeric_service,
        [self = this->shared_from_this()](Error failure, const Tcp::resolver::results_type& found) {
          if (self->CheckStep("the lookup", failure)) {
            self->ConnectTo(found);
          }
        });
  }

  void Abort() {
    has_ended_ = true;
    resolver_.cancel();
    EndAttempts();
    Error ignored;
    GetTcpSocket().close(ignored);
  }

  bool HasEvent() const { return !events_.empty(); }

  SocketEvent TakeEvent() {
    SocketEvent event = std::move(events_.front());
    events_.pop_front();
    // Reading only on demand leaves a backlog with the gateway, which then skips updates.
    if (!has_ended_) {
      ReadMessage();
    }
    return event;
  }

  void QueueMessage(std::string message) {
    queued_size_ += message.size();
    if (output_.size() > 1 && output_.back().size() + message.size() <= kMaxJoinedSize) {
      output_.back() += message;
      return;
    }
    output_.push_back(std::move(message));
    if (output_.size() == 1 && !has_ended_) {
      WriteMessage();
    }
  }

  std::size_t GetQueuedSize() const { return queued_size_; }

 private:
  Tcp::socket& GetTcpSocket() { return boost::beast::get_lowest_layer(stream_); }

  /// Returns whether the connection continues, and reports its first failure.
  bool CheckStep(const char* step, Error error) {
    if (error) {
      End(step + (" failed: " + error.message()));
    }
    return !has_ended_;
  }

  void End(std::string cause) {
    if (!std::exchange(has_ended_, true)) {
      events_.push_back({SocketEvent::Type::kClosed, std::move(cause)});
    }
  }

  void ConnectTo(const Tcp::resolver::results_type& addresses) {
    addresses_.assign(addresses.begin(), addresses.end());
    // The second attempt uses the other IP version, because all addresses of one may fail.
    const auto other =
        std::find_if(addresses_.begin(), addresses_.end(), [this](const Tcp::endpoint& address) {
          return address.protocol() != addresses_.front().protocol();
        });
    if (other != addresses_.end()) {
      std::rotate(addresses_.begin() + 1, other, other + 1);
    }
    StartAttempt();
  }

  /// Tries the next address, beside the attempts that are pending (RFC 8305, section 5).
  void StartAttempt() {
    if (addresses_.empty()) {
      return;
    }
    const auto attempt = attempts_.emplace(attempts_.end(), resolver_.get_executor());
    attempt->async_connect(addresses_.front(),
                           [self = this->shared_from_this(), attempt](Error error) {
                             if (!self->are_attempts_over_) {
                               self->HandleAttempt(attempt, error);
                             }
                           });
    addresses_.pop_front();
    attempt_timer_.expires_after(kAttemptDelay);
    attempt_timer_.async_wait([self = this->shared_from_this()](Error error) {
      if (!error) {
        self->StartAttempt();
      }
    });
  }

  void HandleAttempt(std::list<Tcp::socket>::iterator attempt, Error error) {
    if (!error) {
      GetTcpSocket() = std::move(*attempt);
      EndAttempts();
      StartTransport();
      return;
    }
    attempts_.erase(attempt);
    StartAttempt();
    if (attempts_.empty()) {
      CheckStep("the connection", error);
    }
  }

  void EndAttempts() {
    are_attempts_over_ = true;
    addresses_.clear();
    attempts_.clear();
    attempt_timer_.cancel();
  }

  void StartTransport() {
    Error ignored;
    GetTcpSocket().set_option(Tcp::no_delay(true), ignored);
    if constexpr (std::is_same_v<Transport, TlsStream>) {
      if (!TrySetExpectedHost(stream_.next_layer().native_handle())) {
        End("TLS cannot verify host=" + endpoint_.host);
        return;
      }
      stream_.next_layer().async_handshake(
          TlsStream::client, [self = this->shared_from_this()](Error error) {
            const long result = SSL_get_verify_result(self->stream_.next_layer().native_handle());
            if (result != X509_V_OK) {
              self->End(std::string("the certificate is invalid: ") +
                        X509_verify_cert_error_string(result));
            } else if (self->CheckStep("the TLS handshake", error)) {
              self->StartWebSocket();
            }
          });
    } else {
      StartWebSocket();
    }
  }

  bool TrySetExpectedHost(SSL* tls) {
    char* host = endpoint_.host.data();
    if (!is_named_) {
      return X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(tls), host) == 1;
    }
    SSL_set_hostflags(tls, X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS);
    return SSL_set1_host(tls, host) == 1 &&
           SSL_ctrl(tls, SSL_CTRL_SET_TLSEXT_HOSTNAME, TLSEXT_NAMETYPE_host_name, host) == 1;
  }

  void StartWebSocket() {
    stream_.async_handshake(endpoint_.authority, endpoint_.path,
                            [self = this->shared_from_this()](Error error) {
                              if (self->CheckStep("the WebSocket handshake", error)) {
                                self->events_.push_back({SocketEvent::Type::kOpened, {}});
                              }
                            });
  }

  void ReadMessage() {
    stream_.async_read(input_, [self = this->shared_from_this()](Error error, std::size_t size) {
      if (self->CheckStep("a read", error)) {
        self->HandleMessage(size);
      }
    });
  }

  void HandleMessage(std::size_t size) {
    if (stream_.got_text()) {
      End("the gateway sent a text message");
      return;
    }
    const auto* bytes = static_cast<const char*>(input_.data().data());
    events_.push_back({SocketEvent::Type::kMessage, std::string(bytes, bytes + size)});
    input_.clear();
  }

  /// The pending read reports a failure, after any last message.
  void WriteMessage() {
    stream_.async_write(asio::buffer(output_.front()),
                        [self = this->shared_from_this()](Error error, std::size_t /*size*/) {
                          if (!error && !self->has_ended_) {
                            self->HandleWritten();
                          }
                        });
  }

  void HandleWritten() {
    queued_size_ -= output_.front().size();
    output_.pop_front();
    if (!output_.empty()) {
      WriteMessage();
    }
  }

  Endpoint endpoint_;
  Tcp::resolver resolver_;
  /// The addresses that have not been tried, and the pending attempts.
  std::deque<Tcp::endpoint> addresses_;
  std::list<Tcp::socket> attempts_;
  asio::steady_timer attempt_timer_;
  websocket::stream<Transport, /*deflateSupported=*/false> stream_;
  boost::beast::flat_buffer input_;
  /// The first message is being written.
  std::deque<std::string> output_;
  std::deque<SocketEvent> events_;
  std::size_t queued_size_ = 0;
  bool is_named_ = false;
  bool are_attempts_over_ = false;
  bool has_ended_ = false;
};

/// Runs the handlers that are ready, which only change their own connections.
void PollContext(asio::io_context& context) {
  context.restart();
  context.poll();
}

template <typename Transport>
class BeastSocket final : public Socket {
 public:
  template <typename... Arguments>
  BeastSocket(const Endpoint& endpoint, asio::io_context& context, Arguments&... arguments)
      : context_(context),
        connection_(std::make_shared<Connection<Transport>>(endpoint, context, arguments...)) {
    connection_->Open();
  }

  BeastSocket(const BeastSocket&) = delete;
  BeastSocket& operator=(const BeastSocket&) = delete;
  ~BeastSocket() override { connection_->Abort(); }

  SocketEvent TakeEvent() override {
    if (!connection_->HasEvent()) {
      PollContext(context_);
    }
    return connection_->HasEvent() ? connection_->TakeEvent() : SocketEvent();
  }

  void SendMessageBytes(std::string message) override {
    connection_->QueueMessage(std::move(message));
    // Without this, only the first message of a game's frame would leave before the next frame.
    PollContext(context_);
  }

  std::size_t GetQueuedSize() const override { return connection_->GetQueuedSize(); }

 private:
  asio::io_context& context_;
  std::shared_ptr<Connection<Transport>> connection_;
};

class BeastPlatform final : public Platform {
 public:
  Error ConfigureTls(const std::string& ca_file) {
    Error error;
    tls_.set_verify_mode(asio::ssl::verify_peer, error);
    SSL_CTX_set_min_proto_version(tls_.native_handle(), TLS1_2_VERSION);
    if (!error && ca_file.empty()) {
      tls_.set_default_verify_paths(error);
    } else if (!error) {
      tls_.load_verify_file(ca_file, error);
    }
    return error;
  }

  std::unique_ptr<Socket> OpenSocket(const Endpoint& endpoint) override {
    if (endpoint.is_secure) {
      return std::make_unique<BeastSocket<TlsStream>>(endpoint, context_, tls_);
    }
    return std::make_unique<BeastSocket<TcpStream>>(endpoint, context_);
  }

  std::int64_t GetMillis() override {
#if defined(CLOCK_BOOTTIME) || defined(__APPLE__)
    // The steady clock may stop while the device is suspended, which would extend lifetimes.
    timespec now{};
#ifdef __APPLE__
    clock_gettime(CLOCK_MONOTONIC, &now);  // Darwin's counts a suspension.
#else
    clock_gettime(CLOCK_BOOTTIME, &now);
#endif
    return std::int64_t{now.tv_sec} * 1'000 + now.tv_nsec / 1'000'000;
#else
    const auto now = std::chrono::steady_clock::now().time_since_epoch();
    return std::chrono::duration_cast<std::chrono::milliseconds>(now).count();
#endif
  }

  std::array<std::uint8_t, 16> CreateRandomBytes() override {
    std::random_device device;
    std::array<std::uint8_t, 16> bytes{};
    for (std::uint8_t& byte : bytes) {
      byte = static_cast<std::uint8_t>(device());
    }
    return bytes;
  }

 private:
  asio::ssl::context tls_{asio::ssl::context::tls_client};
  asio::io_context context_{/*concurrency_hint=*/1};
};

}  // namespace

std::shared_ptr<Platform> CreateBeastPlatform(std::string& error, const std::string& ca_file) {
  auto platform = std::make_shared<BeastPlatform>();
  if (const Error failure = platform->ConfigureTls(ca_file)) {
    error =
        "cannot load the certificate authorities of ca_file=" + ca_file + ": " + failure.message();
    return nullptr;
  }
  return platform;
}

}  // namespace kinetra
