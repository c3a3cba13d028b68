#nullable enable
using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Net;
using System.Net.Security;
using System.Net.Sockets;
using System.Net.WebSockets;
using System.Reflection;
using System.Security.Authentication;
using System.Security.Cryptography;
using System.Text;
using System.Threading;
using System.Threading.Tasks;

namespace Kinetra.Core
{
    /// <summary>
    /// Opens a WebSocket without a proxy. <see cref="ClientWebSocket"/> waits for a host's first address for minutes,
    /// and on Mono it leaves the socket of a failed or canceled handshake open.
    /// </summary>
    internal static class WebSocketConnector
    {
        private const string AcceptSuffix = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
        private const int MaxResponseSize = 16 * 1024;
        private const int AttemptDelayMillis = 250;

        /// <summary>
        /// Returns the lines of the request headers in <paramref name="options"/>, or null if only <see cref="ClientWebSocket"/> can apply
        /// the options. Headers and subprotocols have no public getter, so that includes a runtime without these internal ones.
        /// </summary>
        public static string? FormatHeaders(ClientWebSocketOptions options)
        {
            object? ReadProperty(string name) =>
                typeof(ClientWebSocketOptions).GetProperty(name, BindingFlags.Instance | BindingFlags.NonPublic)?.GetValue(options);

            return options.Credentials == null && !options.UseDefaultCredentials && options.Cookies == null
                && ReadProperty("RequestedSubProtocols") is List<string> { Count: 0 }
                && ReadProperty("RequestHeaders") is WebHeaderCollection headers && headers["Host"] == null
                ? string.Concat(headers.AllKeys.Select(name => $"{name}: {headers[name]}\r\n"))
                : null;
        }

        /// <summary>The cancellation of <paramref name="token"/> closes every socket, also after a failure.</summary>
        public static async Task<WebSocket> ConnectAsync(Uri url, ClientWebSocketOptions? options, string headers, CancellationToken token)
        {
            IPAddress[] addresses = await Dns.GetHostAddressesAsync(url.IdnHost).ConfigureAwait(false);
            Stream stream = new NetworkStream(await ConnectToAnyAsync(addresses, url.Port, token).ConfigureAwait(false), ownsSocket: true);
            if (url.Scheme == "wss")
            {
                var tls = new SslStream(stream, leaveInnerStreamOpen: false, options?.RemoteCertificateValidationCallback);
                stream = tls;
                await tls.AuthenticateAsClientAsync(url.IdnHost, options?.ClientCertificates, SslProtocols.None, checkCertificateRevocation: false)
                    .ConfigureAwait(false);
            }
            await UpgradeAsync(stream, url, headers, token).ConfigureAwait(false);
            return WebSocket.CreateFromStream(stream, isServer: false, subProtocol: null, Timeout.InfiniteTimeSpan);
        }

        /// <summary>Overlaps the attempts, and alternates between the IP versions (RFC 8305, sections 4 and 5).</summary>
        private static async Task<Socket> ConnectToAnyAsync(IPAddress[] addresses, int port, CancellationToken token)
        {
            var untried = new Queue<IPAddress>(addresses.GroupBy(address => address.AddressFamily)
                .SelectMany(family => family.Select((address, index) => (address, index)))
                .OrderBy(entry => entry.index).Select(entry => entry.address));
            var attempts = new List<Task<Socket>>();
            while (true)
            {
                token.ThrowIfCancellationRequested();
                if (untried.Count > 0)
                {
                    attempts.Add(ConnectToAddressAsync(untried.Dequeue(), port, token));
                }
                Task delay = Task.Delay(untried.Count > 0 ? AttemptDelayMillis : Timeout.Infinite, token);
                if (await Task.WhenAny(attempts.Append(delay)).ConfigureAwait(false) is Task<Socket> ended)
                {
                    attempts.Remove(ended);
                    if (ended.Exception == null || attempts.Count + untried.Count == 0)
                    {
                        attempts.ForEach(attempt => _ = CloseAttemptAsync(attempt));
                        return await ended.ConfigureAwait(false);
                    }
                }
            }
        }

        private static async Task<Socket> ConnectToAddressAsync(IPAddress address, int port, CancellationToken token)
        {
            var socket = new Socket(address.AddressFamily, SocketType.Stream, ProtocolType.Tcp) { NoDelay = true };
            token.Register(socket.Dispose);
            await socket.ConnectAsync(address, port).ConfigureAwait(false);
            return socket;
        }

        private static async Task CloseAttemptAsync(Task<Socket> attempt)
        {
            try
            {
                (await attempt.ConfigureAwait(false)).Dispose();
            }
            catch (Exception)
            {
                // Another attempt has succeeded.
            }
        }

        /// <summary>Does the opening handshake of RFC 6455, section 4.1.</summary>
        [System.Diagnostics.CodeAnalysis.SuppressMessage("Security", "CA5350", Justification = "The protocol prescribes SHA-1.")]
        private static async Task UpgradeAsync(Stream stream, Uri url, string headers, CancellationToken token)
        {
            string key = Convert.ToBase64String(Guid.NewGuid().ToByteArray());
            string host = url.HostNameType == UriHostNameType.IPv6 ? url.Host : url.IdnHost;
            string request = $"GET {url.PathAndQuery} HTTP/1.1\r\nHost: {host}{(url.IsDefaultPort ? "" : $":{url.Port}")}\r\n"
                + $"Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {key}\r\n{headers}\r\n";
            await stream.WriteAsync(Encoding.ASCII.GetBytes(request), token).ConfigureAwait(false);
            string[] lines = (await ReadResponseAsync(stream, token).ConfigureAwait(false)).Split("\r\n");
            using var sha1 = SHA1.Create();
            string accept = Convert.ToBase64String(sha1.ComputeHash(Encoding.ASCII.GetBytes(key + AcceptSuffix)));
            bool isAccepted = lines.Select(line => line.Split(':', 2)).Any(header =>
                header.Length == 2 && header[0].Equals("Sec-WebSocket-Accept", StringComparison.OrdinalIgnoreCase) && header[1].Trim() == accept);
            if (!lines[0].StartsWith("HTTP/1.1 101", StringComparison.Ordinal) || !isAccepted)
            {
                throw new WebSocketException($"the upgrade to a WebSocket failed with status={lines[0]}");
            }
        }

        /// <summary>Reads single bytes, because the first frame may follow the headers.</summary>
        private static async Task<string> ReadResponseAsync(Stream stream, CancellationToken token)
        {
            var response = new StringBuilder();
            byte[] buffer = new byte[1];
            while (response.Length < 4 || response.ToString(response.Length - 4, 4) != "\r\n\r\n")
            {
                if (response.Length == MaxResponseSize || await stream.ReadAsync(buffer, token).ConfigureAwait(false) == 0)
                {
                    throw new WebSocketException($"the response to the upgrade is incomplete after length={response.Length}");
                }
                response.Append((char)buffer[0]);
            }
            return response.ToString();
        }
    }
}
