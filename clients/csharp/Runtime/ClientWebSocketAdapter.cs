#nullable enable
using System;
using System.Collections.Concurrent;
using System.IO;
using System.Net;
using System.Net.WebSockets;
using System.Threading;
using System.Threading.Tasks;
using Kinetra.Core;
using Kinetra.Protocol;

namespace Kinetra
{
    /// <summary>An <see cref="ISocket"/> on <see cref="WebSocket"/>, whose I/O runs on the thread pool.</summary>
    [System.Diagnostics.CodeAnalysis.SuppressMessage("Design", "CA1001", Justification = "No field holds a handle.")]
    public sealed class ClientWebSocketAdapter : ISocket
    {
        /// <summary>While the game does not pump, reading stops here, and the gateway skips updates.</summary>
        private const int MaxQueuedMessageCount = 256;
        private const int BufferSize = 16 * 1024;

        private readonly ConcurrentQueue<(SocketEvent, Body)> _events = new ConcurrentQueue<(SocketEvent, Body)>();
        private readonly ConcurrentQueue<byte[]> _outgoing = new ConcurrentQueue<byte[]>();
        private readonly SemaphoreSlim _outgoingCount = new SemaphoreSlim(0);
        private readonly SemaphoreSlim _freeEventCount = new SemaphoreSlim(MaxQueuedMessageCount);
        private readonly CancellationTokenSource _cancellation = new CancellationTokenSource();
        private readonly Task _completion;
        private volatile bool _isClosing;

        /// <summary>Begins to connect.</summary>
        /// <param name="url">A <c>ws:</c> or <c>wss:</c> URL.</param>
        /// <param name="configure">
        /// Sets a proxy or the validation of certificates, on the thread pool. With a proxy, credentials, cookies or a
        /// subprotocol, <see cref="ClientWebSocket"/> connects, which tries a host's addresses one at a time.
        /// </param>
        public ClientWebSocketAdapter(Uri url, Action<ClientWebSocketOptions>? configure = null) =>
            _completion = Task.Run(() => RunAsync(url, configure));

        /// <inheritdoc/>
        public SocketEvent Receive(out Body body)
        {
            _events.TryDequeue(out (SocketEvent Type, Body Body) next);
            if (next.Type == SocketEvent.Message)
            {
                _freeEventCount.Release();
            }
            body = next.Body;
            return next.Type;
        }

        /// <inheritdoc/>
        public void Send(byte[] message)
        {
            _outgoing.Enqueue(message);
            _outgoingCount.Release();
        }

        /// <inheritdoc/>
        public Task CloseAsync(TimeSpan linger)
        {
            _isClosing = true;
            _freeEventCount.Release();
            _cancellation.CancelAfter(linger);
            return _completion;
        }

        private async Task RunAsync(Uri url, Action<ClientWebSocketOptions>? configure)
        {
            string cause;
            try
            {
                using WebSocket socket = configure == null && !HasProxy(url, WebRequest.DefaultWebProxy)
                    ? await WebSocketConnector.ConnectAsync(url, options: null, headers: "", _cancellation.Token).ConfigureAwait(false)
                    : await ConnectWithOptionsAsync(url, configure).ConfigureAwait(false);
                _events.Enqueue((SocketEvent.Opened, default));
                _ = SendMessagesAsync(socket);
                cause = await ReceiveMessagesAsync(socket).ConfigureAwait(false);
            }
            catch (Exception exception)
            {
                // Each runtime reports network failures with its own types.
                cause = exception.GetBaseException().Message;
            }
            _cancellation.Cancel();
            _events.Enqueue((SocketEvent.Closed, System.Text.Encoding.UTF8.GetBytes(cause)));
        }

        private static bool HasProxy(Uri url, IWebProxy? proxy)
        {
            Uri target = new UriBuilder(url) { Scheme = url.Scheme == "wss" ? "https" : "http", Port = url.Port }.Uri;
            return proxy != null && !proxy.IsBypassed(target) && proxy.GetProxy(target) is Uri address && address != target;
        }

        private async Task<WebSocket> ConnectWithOptionsAsync(Uri url, Action<ClientWebSocketOptions>? configure)
        {
            var socket = new ClientWebSocket();
            _cancellation.Token.Register(socket.Dispose);
            socket.Options.KeepAliveInterval = TimeSpan.Zero;
            IWebProxy? initialProxy = socket.Options.Proxy; // On .NET it is a marker, whose methods throw.
            configure?.Invoke(socket.Options);
            IWebProxy? proxy = ReferenceEquals(socket.Options.Proxy, initialProxy) ? WebRequest.DefaultWebProxy : socket.Options.Proxy;
            if (!HasProxy(url, proxy) && WebSocketConnector.FormatHeaders(socket.Options) is string headers)
            {
                return await WebSocketConnector.ConnectAsync(url, socket.Options, headers, _cancellation.Token).ConfigureAwait(false);
            }
            await socket.ConnectAsync(url, _cancellation.Token).ConfigureAwait(false);
            return socket;
        }

        private async Task SendMessagesAsync(WebSocket socket)
        {
            CancellationToken token = _cancellation.Token;
            try
            {
                while (true)
                {
                    await _outgoingCount.WaitAsync(token).ConfigureAwait(false);
                    _outgoing.TryDequeue(out byte[] message);
                    var segment = new ArraySegment<byte>(message);
                    await socket.SendAsync(segment, WebSocketMessageType.Binary, true, token).ConfigureAwait(false);
                }
            }
            catch (Exception)
            {
                // The receiver reports the end, after any frames that the gateway has still sent.
            }
        }

        /// <summary>Returns the cause of the end.</summary>
        private async Task<string> ReceiveMessagesAsync(WebSocket socket)
        {
            var buffer = new ArraySegment<byte>(new byte[BufferSize]);
            using var message = new MemoryStream();
            while (true)
            {
                WebSocketReceiveResult result = await socket.ReceiveAsync(buffer, _cancellation.Token).ConfigureAwait(false);
                if (result.MessageType != WebSocketMessageType.Binary)
                {
                    return result.MessageType == WebSocketMessageType.Text
                        ? "the gateway sent a text message"
                        : $"close code {(int?)result.CloseStatus}";
                }
                if (message.Length + result.Count > Parts.MaxBodySize)
                {
                    return $"a message exceeds {Parts.MaxBodySize} bytes";
                }
                message.Write(buffer.Array, 0, result.Count);
                if (result.EndOfMessage)
                {
                    if (!_isClosing)
                    {
                        await _freeEventCount.WaitAsync(_cancellation.Token).ConfigureAwait(false);
                    }
                    _events.Enqueue((SocketEvent.Message, message.ToArray()));
                    message.SetLength(0);
                }
            }
        }
    }
}
