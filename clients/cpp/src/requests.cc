#include "requests.h"

#include <cstddef>
#include <utility>

#include "outcomes.h"

namespace kinetra::internal {
namespace {

/// A gateway's default limit on unanswered requests, which a new connection gets at once.
constexpr std::size_t kMaxWaitingCount = 256;
constexpr std::size_t kMaxQueuedSize = std::size_t{16} << 20;

Outcome CreateUnavailable() {
  return CreateOutcome(Status::kUnavailable, "no gateway is connected");
}

}  // namespace

void Requests::AddRequest(Request request, std::int64_t now_millis) {
  request.deadline_millis = now_millis + timeout_millis_;
  if (const std::optional<Outcome> refusal = CheckRequest(request)) {
    request.on_outcome(*refusal);
  } else if (socket_ == nullptr) {
    waiting_.push_back(std::move(request));
  } else {
    socket_->SendMessageBytes(EncodeRequest(next_id_, request.operation, request.actor,
                                            request.method, std::exchange(request.body, {})));
    pending_by_id_.emplace(next_id_++, std::move(request));
  }
}

void Requests::Resume(Socket& socket, std::uint64_t max_body_size, std::int64_t now_millis) {
  ApplyTimeouts(now_millis);
  socket_ = &socket;
  max_body_size_ = max_body_size;
  for (Request& request : std::exchange(waiting_, {})) {
    AddRequest(std::move(request), now_millis);
  }
}

std::optional<Request> Requests::TakePending(std::uint64_t id) {
  auto node = pending_by_id_.extract(id);
  return node ? std::optional(std::move(node.mapped())) : std::nullopt;
}

void Requests::EndPending(const Outcome& outcome) {
  Suspend();
  for (const auto& [id, request] : std::exchange(pending_by_id_, {})) {
    request.on_outcome(outcome);
  }
}

void Requests::EndPendingExceptTells(const Outcome& outcome) {
  Suspend();
  for (auto& [id, request] : std::exchange(pending_by_id_, {})) {
    if (request.operation == Operation::kTell) {
      pending_by_id_.emplace(id, std::move(request));
    } else {
      request.on_outcome(outcome);
    }
  }
}

void Requests::RefuseWaiting(const Outcome& refusal) {
  for (const Request& request : std::exchange(waiting_, {})) {
    request.on_outcome(refusal);
  }
}

void Requests::ApplyTimeouts(std::int64_t now_millis) {
  for (; !waiting_.empty() && waiting_.front().deadline_millis <= now_millis;
       waiting_.pop_front()) {
    waiting_.front().on_outcome(CreateUnavailable());
  }
  auto oldest = pending_by_id_.begin();
  while (oldest != pending_by_id_.end() && oldest->second.deadline_millis <= now_millis) {
    oldest->second.on_outcome(CreateOutcome(
        Status::kUnknown, "no result within " + std::to_string(timeout_millis_) + " ms"));
    oldest = pending_by_id_.erase(oldest);
  }
}

std::optional<Outcome> Requests::CheckRequest(const Request& request) const {
  if (std::optional<Outcome> refusal = CheckNames({request.actor, request.method})) {
    return refusal;
  }
  if (socket_ == nullptr) {
    return waiting_.size() < kMaxWaitingCount ? std::nullopt : std::optional(CreateUnavailable());
  }
  if (socket_->GetQueuedSize() > kMaxQueuedSize) {
    return CreateOutcome(Status::kOverloaded,
                         "over " + std::to_string(kMaxQueuedSize) + " bytes wait to be sent");
  }
  return CheckBodySize(request.body, max_body_size_);
}

}  // namespace kinetra::internal
