#include "gateway_list.h"

#include <algorithm>
#include <charconv>
#include <utility>

namespace kinetra::internal {
namespace {

constexpr std::size_t kMaxNamedCount = 1'024;
constexpr std::size_t kMaxFormerCount = 16;
/// Each failed move interrupts the client, so it does not prefer that gateway for this long.
constexpr std::int64_t kFailureExpiryMillis = 15'000;
constexpr std::size_t kNotFound = std::string_view::npos;

std::string ToLowerCase(std::string_view text) {
  std::string result(text);
  for (char& letter : result) {
    letter = letter >= 'A' && letter <= 'Z' ? static_cast<char>(letter - 'A' + 'a') : letter;
  }
  return result;
}

/// Sets the host, the port and the authority of an endpoint whose port is the default.
bool TryParseAuthority(const std::string& authority, Endpoint& endpoint) {
  const bool is_ipv6 = authority.rfind('[', 0) == 0;
  const std::size_t colon = authority.find(':', is_ipv6 ? authority.find(']') : 0);
  endpoint.authority = authority.substr(0, colon);
  if (is_ipv6 && endpoint.authority.back() != ']') {
    return false;
  }
  endpoint.host =
      is_ipv6 ? endpoint.authority.substr(1, endpoint.authority.size() - 2) : endpoint.authority;
  if (colon != kNotFound) {
    const std::uint16_t default_port = std::exchange(endpoint.port, std::uint16_t{0});
    const char* end = authority.data() + authority.size();
    if (std::from_chars(authority.data() + colon + 1, end, endpoint.port).ptr != end) {
      return false;
    }
    endpoint.authority += endpoint.port == default_port ? "" : ":" + std::to_string(endpoint.port);
  }
  const char* host_characters =
      is_ipv6 ? "0123456789abcdef:." : "0123456789abcdefghijklmnopqrstuvwxyz-._";
  return endpoint.port != 0 && !endpoint.host.empty() &&
         endpoint.host.find_first_not_of(host_characters) == kNotFound;
}

/// Appends `endpoint` unless the list has it, and returns its index.
std::size_t AddUnique(std::vector<Endpoint>& endpoints, const Endpoint& endpoint) {
  for (std::size_t index = 0; index < endpoints.size(); index++) {
    if (endpoints[index].url == endpoint.url) {
      return index;
    }
  }
  endpoints.push_back(endpoint);
  return endpoints.size() - 1;
}

}  // namespace

std::optional<Endpoint> ParseGatewayUrl(std::string_view gateway_url) {
  constexpr std::string_view whitespace = " \t\r\n";
  std::string_view url = gateway_url.substr(0, gateway_url.find_last_not_of(whitespace) + 1);
  url.remove_prefix(std::min(url.size(), url.find_first_not_of(whitespace)));
  const std::size_t scheme_size = url.find("://");
  const std::string scheme = ToLowerCase(url.substr(0, scheme_size));
  Endpoint endpoint;
  endpoint.is_secure = scheme == "https" || scheme == "wss";
  // The URL goes into an HTTP request, so it must have only visible ASCII characters.
  if (scheme_size == kNotFound || !(endpoint.is_secure || scheme == "http" || scheme == "ws") ||
      std::any_of(url.begin(), url.end(), [](char code) { return code <= ' ' || code > '~'; })) {
    return std::nullopt;
  }
  url.remove_prefix(scheme_size + 3);
  url = url.substr(0, url.find_first_of("?#"));
  url = url.substr(0, url.find_last_not_of('/') + 1);
  const std::string_view authority = url.substr(0, url.find('/'));
  endpoint.port = endpoint.is_secure ? 443 : 80;
  if (!TryParseAuthority(ToLowerCase(authority), endpoint)) {
    return std::nullopt;
  }
  endpoint.path = std::string(url.substr(authority.size())) + "/v2/websocket";
  endpoint.url = (endpoint.is_secure ? "wss://" : "ws://") + endpoint.authority + endpoint.path;
  return endpoint;
}

GatewayList::GatewayList(const std::vector<Endpoint>& configured) {
  for (const Endpoint& endpoint : configured) {
    AddUnique(configured_, endpoint);
  }
  endpoints_ = configured_;
}

void GatewayList::SelectNext(std::int64_t now_millis) {
  if (preferred_) {
    attempt_millis_by_url_[preferred_->url] = now_millis;
    current_index_ = AddUnique(endpoints_, *preferred_);
    preferred_.reset();
  } else {
    current_index_ = (current_index_ + 1) % endpoints_.size();
  }
}

void GatewayList::HandleWelcome(std::string_view advertised_url) {
  attempt_millis_by_url_.erase(GetCurrent().url);
  advertised_url_ = ParseGatewayUrl(advertised_url).value_or(Endpoint()).url;
}

void GatewayList::AddNamedUrls(const std::vector<std::string_view>& gateway_urls) {
  std::vector<Endpoint> next = configured_;
  for (std::size_t index = 0; index < std::min(gateway_urls.size(), kMaxNamedCount); index++) {
    const std::optional<Endpoint> endpoint = ParseGatewayUrl(gateway_urls[index]);
    if (endpoint && IsAsSecure(*endpoint)) {
      AddUnique(next, *endpoint);
    }
  }
  const auto current_offset = static_cast<std::ptrdiff_t>(AddUnique(next, GetCurrent()));
  std::rotate(next.begin(), next.begin() + current_offset, next.end());
  const std::size_t max_count = next.size() + kMaxFormerCount;
  for (const Endpoint& former : endpoints_) {
    if (next.size() < max_count && IsAsSecure(former)) {
      AddUnique(next, former);
    }
  }
  endpoints_ = std::move(next);
  current_index_ = 0;
}

bool GatewayList::TryPrefer(std::string_view gateway_url, std::int64_t now_millis) {
  std::optional<Endpoint> endpoint = ParseGatewayUrl(gateway_url);
  if (!endpoint || endpoint->url == advertised_url_ || endpoint->url == GetCurrent().url ||
      !IsAsSecure(*endpoint)) {
    return false;
  }
  const auto attempt = attempt_millis_by_url_.find(endpoint->url);
  if (attempt != attempt_millis_by_url_.end() &&
      now_millis - attempt->second < kFailureExpiryMillis) {
    return false;
  }
  preferred_ = std::move(endpoint);
  return true;
}

}  // namespace kinetra::internal
