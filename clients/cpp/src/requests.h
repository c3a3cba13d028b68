#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>

#include "frames.h"
#include "kinetra/client.h"

namespace kinetra::internal {

struct Request {
  Operation operation{};
  std::string actor;
  std::string method;
  std::string body;
  OutcomeCallback on_outcome;
  std::int64_t deadline_millis = 0;
};

/// The messages that are sent at most once: those that wait for a connection, and those in flight.
class Requests {
 public:
  /// `timeout_millis` applies to the wait for a connection, and again to the result.
  explicit Requests(std::int64_t timeout_millis) : timeout_millis_(timeout_millis) {}

  void AddRequest(Request request, std::int64_t now_millis);
  void Resume(Socket& socket, std::uint64_t max_body_size, std::int64_t now_millis);
  /// Sends nothing more on this connection, which may still deliver results.
  void Suspend() { socket_ = nullptr; }
  std::optional<Request> TakePending(std::uint64_t id);
  void EndPending(const Outcome& outcome);
  /// Like EndPending, but the tells continue to wait for a refusal.
  void EndPendingExceptTells(const Outcome& outcome);
  void RefuseWaiting(const Outcome& refusal);
  void ApplyTimeouts(std::int64_t now_millis);

 private:
  std::optional<Outcome> CheckRequest(const Request& request) const;

  std::int64_t timeout_millis_;
  std::deque<Request> waiting_;
  /// The deadlines rise with the ids.
  std::map<std::uint64_t, Request> pending_by_id_;
  /// Set while a gateway reads frames.
  Socket* socket_ = nullptr;
  std::uint64_t max_body_size_ = 0;
  std::uint64_t next_id_ = 1;
};

}  // namespace kinetra::internal
