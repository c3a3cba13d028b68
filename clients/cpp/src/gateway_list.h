#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "kinetra/platform.h"

namespace kinetra::internal {

/// Returns the WebSocket of the gateway at `gateway_url`, or nullopt if that is no valid URL.
std::optional<Endpoint> ParseGatewayUrl(std::string_view gateway_url);

/// The gateways that a client tries in turn: the configured ones, those that its gateway names, and
/// last those that were named earlier, which may have returned since.
class GatewayList {
 public:
  /// `configured` must not be empty.
  explicit GatewayList(const std::vector<Endpoint>& configured);

  std::size_t GetCount() const { return endpoints_.size(); }
  const Endpoint& GetCurrent() const { return endpoints_[current_index_]; }
  void SelectNext(std::int64_t now_millis);

  /// Records that the current gateway has accepted the client.
  void HandleWelcome(std::string_view advertised_url);

  /// Records the gateways that the current one names now.
  void AddNamedUrls(const std::vector<std::string_view>& gateway_urls);

  /// Makes a gateway the next one. Returns false if it is the current one or cannot be used.
  bool TryPrefer(std::string_view gateway_url, std::int64_t now_millis);

 private:
  /// A token that travels under TLS must not follow a gateway's advice to plain text.
  bool IsAsSecure(const Endpoint& other) const {
    return other.is_secure || !GetCurrent().is_secure;
  }

  std::vector<Endpoint> configured_;
  std::vector<Endpoint> endpoints_;
  std::size_t current_index_ = 0;
  std::optional<Endpoint> preferred_;
  /// The URL that the current gateway advertises for itself.
  std::string advertised_url_;
  /// When each preferred gateway was tried, until it accepts.
  std::map<std::string, std::int64_t> attempt_millis_by_url_;
};

}  // namespace kinetra::internal
