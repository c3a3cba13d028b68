#nullable enable
using System;
using System.Collections.Generic;
using System.Linq;

namespace Kinetra.Core
{
    /// <summary>
    /// The gateways that a client tries in turn: the configured ones, those that its gateway names, and
    /// last those that were named earlier, which may have returned since.
    /// </summary>
    internal sealed class GatewayList
    {
        private const int MaxFormerUrlCount = 16;

        /// <summary>Each failed attempt interrupts the client, so it does not prefer that gateway for this long.</summary>
        private const long FailureExpiryMillis = 15_000;

        private readonly List<Uri> _configuredUrls;

        /// <summary>When each preferred gateway was tried, until it accepts.</summary>
        private readonly Dictionary<Uri, long> _attemptTimesByUrl = new Dictionary<Uri, long>();
        private List<Uri> _urls;
        private Uri? _preferredUrl;

        /// <summary>The URL that the current gateway advertises for itself.</summary>
        private Uri? _advertisedUrl;

        public GatewayList(IReadOnlyList<string> urls)
        {
            _configuredUrls = urls
                .Select(url => ToWebSocketUrl(url)
                    ?? throw new ArgumentException($"gateway \"{url}\" must be a URL such as https://game.example:7402", nameof(urls)))
                .Distinct()
                .ToList();
            _urls = _configuredUrls;
            CurrentUrl = _urls.FirstOrDefault() ?? throw new ArgumentException("urls must contain at least one gateway", nameof(urls));
        }

        public int Count => _urls.Count;

        public Uri CurrentUrl { get; private set; }

        public void SelectNext(long nowMillis)
        {
            if (_preferredUrl != null)
            {
                _urls = _urls.Union(new[] { _preferredUrl }).ToList();
                _attemptTimesByUrl[_preferredUrl] = nowMillis;
            }
            CurrentUrl = _preferredUrl ?? _urls[(_urls.IndexOf(CurrentUrl) + 1) % _urls.Count];
            _preferredUrl = null;
        }

        /// <summary>Notes that the current gateway has accepted the client.</summary>
        public void HandleWelcome(string advertisedUrl)
        {
            _attemptTimesByUrl.Remove(CurrentUrl);
            _advertisedUrl = ToWebSocketUrl(advertisedUrl);
        }

        /// <summary>Notes the gateways that the current one names now.</summary>
        public void AddNamedUrls(IEnumerable<string> otherUrls)
        {
            IEnumerable<Uri> namedUrls = otherUrls.Select(ToWebSocketUrl).OfType<Uri>().Where(IsAsSecure);
            List<Uri> urls = _configuredUrls.Union(namedUrls).Union(new[] { CurrentUrl }).ToList();
            IEnumerable<Uri> formerUrls = _urls.Except(urls).Where(IsAsSecure).Take(MaxFormerUrlCount);
            int index = urls.IndexOf(CurrentUrl);
            _urls = urls.Skip(index).Concat(urls.Take(index)).Concat(formerUrls).ToList();
        }

        /// <summary>Makes a gateway the next one. Returns false if it is the current one or cannot be used.</summary>
        public bool TryPrefer(string gatewayUrl, long nowMillis)
        {
            Uri? url = ToWebSocketUrl(gatewayUrl);
            if (url == null || url == _advertisedUrl || url == CurrentUrl || !IsAsSecure(url)
                || (_attemptTimesByUrl.TryGetValue(url, out long attemptMillis) && nowMillis - attemptMillis < FailureExpiryMillis))
            {
                return false;
            }
            _preferredUrl = url;
            return true;
        }

        private static Uri? ToWebSocketUrl(string gatewayUrl)
        {
            if (!Uri.TryCreate(gatewayUrl.Trim(), UriKind.Absolute, out Uri url) || url.Scheme is not ("http" or "https" or "ws" or "wss"))
            {
                return null;
            }
            string scheme = url.Scheme is "https" or "wss" ? "wss" : "ws";
            string text = $"{scheme}://{url.Authority}{url.AbsolutePath.TrimEnd('/')}/v2/websocket";
            return Uri.TryCreate(text, UriKind.Absolute, out Uri webSocketUrl) ? webSocketUrl : null;
        }

        /// <summary>A token that travels under TLS must not follow a gateway's advice to plain text.</summary>
        private bool IsAsSecure(Uri url) => url.Scheme == "wss" || CurrentUrl.Scheme != "wss";
    }
}
