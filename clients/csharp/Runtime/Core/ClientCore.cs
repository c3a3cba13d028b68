#nullable enable
using System;
using System.Net;
using System.Threading.Tasks;
using Kinetra.Protocol;

namespace Kinetra.Core
{
    /// <summary>
    /// The client without I/O or threads. Its socket, clock and tokens come from the options.
    /// <code>
    /// State            Event                                          Next state
    /// Waiting          Its deadline                                   AwaitingToken
    /// AwaitingToken    A token; a failure or its deadline             Connecting; Waiting
    /// Connecting       WELCOME and PING                               Ready
    /// Ready            TryMoveTo                                      Leaving
    /// The last three   GOODBYE, the socket's end, silence, violation  Waiting
    /// Leaving          Its deadline                                   Waiting
    /// Any              Stop, or a GOODBYE that says so                Stopped
    /// </code>
    /// </summary>
    internal sealed class ClientCore
    {
        private const int ProtocolVersion = 1;
        private const int MaxEventsPerPoll = 1_024;
        private const long MinReconnectDelayMillis = 20;
        private const long MaxReconnectDelayMillis = 2_000;
        private const long MinRenewalDelayMillis = 250;
        private const long MaxRenewalDelayMillis = 30_000;
        private const int PingsPerSilenceTimeout = 3;
        private const long DefaultSilenceTimeoutMillis = 3_000;

        /// <summary>A token's and a connection's timeout grow to this multiple, so that a slow one succeeds at last.</summary>
        private const int MaxTimeoutFactor = 4;

        /// <summary>A connection's timeout grows once each gateway has timed out, or this many have.</summary>
        private const int MaxRoundLength = 4;

        private readonly ClientOptions _options;
        private readonly DeviceClock _clock;
        private readonly Action<bool> _onConnectionChanged;
        private readonly Action<Outcome> _onRefused;
        private readonly long _requestTimeoutMillis;
        private readonly GatewayList _gateways;
        private readonly Requests _requests;
        private readonly Channels _channels;
        private readonly Parts _resultParts = new Parts();
        private readonly byte[] _stream = Guid.NewGuid().ToByteArray();
        private readonly Random _random = new Random(Guid.NewGuid().GetHashCode());
        private State _state;

        /// <summary>Ends the state. In Ready it is the time of the next request for a token.</summary>
        private long _deadlineMillis;

        /// <summary>Set in Connecting, Ready and Leaving, and in Stopped until its last event.</summary>
        private ISocket? _socket;
        private WelcomeFrame? _welcome;
        private Task<string>? _tokenTask;

        /// <summary>That of the first WELCOME, to whom the waiting messages and the channels belong.</summary>
        private string? _caller;
        private string _token = "";
        private long _epoch;
        private long _ticket;
        private int _failureCount;

        /// <summary>The connections that have timed out since the last one was ready.</summary>
        private int _connectTimeoutCount;

        /// <summary>The requests for a token that have timed out in a row.</summary>
        private int _tokenTimeoutCount;
        private long _renewalDelayMillis;
        private long _silenceMillis;
        private long _lastPollMillis;
        private Outcome _stopRefusal = new Outcome(Status.Unavailable, "the client was closed");

        public ClientCore(ClientOptions options, DeviceClock clock, Action<bool> onConnectionChanged, Action<Outcome> onRefused)
        {
            if (Outcomes.CheckName(options.Player) is Outcome refusal)
            {
                throw new ArgumentException($"Player is invalid: {refusal.Message}", nameof(options));
            }
            foreach (TimeSpan timeout in new[] { options.RequestTimeout, options.SilenceTimeout ?? options.RequestTimeout })
            {
                if (timeout <= TimeSpan.Zero || timeout > TimeSpan.FromDays(1))
                {
                    throw new ArgumentException($"timeout={timeout} must be positive, and at most a day", nameof(options));
                }
            }
            (_options, _clock, _onConnectionChanged, _onRefused) = (options, clock, onConnectionChanged, onRefused);
            _requestTimeoutMillis = (long)options.RequestTimeout.TotalMilliseconds;
            _gateways = new GatewayList(options.Urls);
            _channels = new Channels(clock);
            _requests = new Requests(_requestTimeoutMillis);
        }

        private enum State
        {
            Waiting,
            AwaitingToken,
            Connecting,
            Ready,
            Leaving,
            Stopped,
        }

        public bool IsConnected => _state == State.Ready;

        public string LastSocketError { get; private set; } = "";

        /// <summary>Completes when the last socket has ended.</summary>
        public Task LastClose { get; private set; } = Task.CompletedTask;

        public void SendRequest(Request request)
        {
            if (_state == State.Stopped)
            {
                request.OnOutcome(_stopRefusal);
                return;
            }
            _requests.Add(request, _clock.GetMillis());
        }

        public void SendInput(string actor, Input input)
        {
            if (_state == State.Stopped)
            {
                input.OnOutcome(_stopRefusal);
                return;
            }
            _channels.AddInput(actor, input);
        }

        /// <summary>Returns the action that cancels the watch.</summary>
        public Action? AddWatch(string actor, WatchListener listener)
        {
            if (_state == State.Stopped)
            {
                listener.OnRefused(_stopRefusal);
                return null;
            }
            return _channels.AddWatch(actor, listener);
        }

        /// <summary>Returns the action that cancels the subscription.</summary>
        public Action? AddSubscription(string actor, TopicListener listener, string cursor, bool fromOldest)
        {
            if (_state == State.Stopped)
            {
                listener.OnRefused(_stopRefusal);
                return null;
            }
            return _channels.AddSubscription(actor, listener, cursor, fromOldest);
        }

        public bool TryMoveTo(string url)
        {
            long nowMillis = _clock.GetMillis();
            if (_state != State.Ready || !_gateways.TryPrefer(url, nowMillis))
            {
                return false;
            }
            _state = State.Leaving;
            _deadlineMillis = nowMillis + _requestTimeoutMillis;
            _requests.Suspend();
            _channels.Suspend();
            _socket?.Send(ClientFrames.EncodeLeave());
            _onConnectionChanged(false);
            return true;
        }

        public void Stop()
        {
            if (_state == State.Stopped)
            {
                return;
            }
            _requests.EndPendingExceptTells(Outcomes.CreateUnknown(_stopRefusal.Message));
            _requests.RefuseWaiting(_stopRefusal);
            _channels.Stop(_stopRefusal);
            if (_state == State.Ready)
            {
                _socket?.Send(ClientFrames.EncodeLeave());
                _onConnectionChanged(false);
            }
            if (_state == State.Connecting)
            {
                CloseSocket();
            }
            // A reset would discard the messages that the gateway has not read yet, and their refusals.
            LastClose = _socket?.CloseAsync(_options.RequestTimeout) ?? LastClose;
            _state = State.Stopped;
        }

        /// <summary>Handles the socket's events, and only then the timeouts, which those may prevent.</summary>
        public void Poll()
        {
            if (_state == State.Stopped)
            {
                while (TryHandleEvent())
                {
                    // The socket may have ended, so no later poll can be expected.
                }
                return;
            }
            long nowMillis = _clock.GetMillis();
            // A long time between two polls is a pause of the game, for which the gateway is not blamed.
            _silenceMillis += Math.Min(nowMillis - _lastPollMillis, GetSilenceTimeoutMillis() / PingsPerSilenceTimeout);
            _lastPollMillis = nowMillis;
            for (int count = 0; count < MaxEventsPerPoll && TryHandleEvent(); count++)
            {
                _silenceMillis = 0;
            }
            _requests.Poll(nowMillis);
            _channels.Poll(nowMillis);
            if (_socket != null && _silenceMillis > GetSilenceTimeoutMillis())
            {
                _connectTimeoutCount += _welcome == null ? 1 : 0;
                HandleClose("the gateway is silent");
            }
            PollToken();
            if (nowMillis >= _deadlineMillis)
            {
                HandleDeadline();
            }
        }

        private long GetSilenceTimeoutMillis()
        {
            long? configuredMillis = (long?)_options.SilenceTimeout?.TotalMilliseconds;
            return _welcome == null
                ? ExtendTimeout(configuredMillis ?? DefaultSilenceTimeoutMillis, _connectTimeoutCount / Math.Min(_gateways.Count, MaxRoundLength))
                : Math.Max(configuredMillis ?? 0, PingsPerSilenceTimeout * _welcome.PingMillis);
        }

        private static long ExtendTimeout(long timeoutMillis, int stepCount) => timeoutMillis * Math.Min(1L + stepCount, MaxTimeoutFactor);

        private bool TryHandleEvent()
        {
            Body body = default;
            switch (_socket?.Receive(out body))
            {
                case SocketEvent.Opened:
                    _socket.Send(ClientFrames.EncodeHello(ProtocolVersion, _stream, _epoch, _token, _options.Player, _ticket));
                    return true;
                case SocketEvent.Message:
                    HandleMessage(body.Bytes);
                    return true;
                case SocketEvent.Closed:
                    HandleClose(body.ToString());
                    return true;
                default:
                    return false;
            }
        }

        private void HandleMessage(ReadOnlyMemory<byte> message)
        {
            try
            {
                foreach (GatewayFrame frame in GatewayFrame.DecodeAll(message))
                {
                    if (_socket != null)
                    {
                        HandleFrame(frame, _socket);
                    }
                }
            }
            catch (ProtocolViolationException exception)
            {
                string cause = $"the gateway violated the protocol: {exception.Message}";
                HandleClose(cause);
                _onRefused(new Outcome(Status.Unavailable, cause));
            }
        }

        private void HandleFrame(GatewayFrame frame, ISocket socket)
        {
            switch (frame)
            {
                case GoodbyeFrame goodbye:
                    HandleGoodbye(goodbye);
                    break;
                case WelcomeFrame welcome when _welcome == null:
                    HandleWelcome(welcome);
                    break;
                case PingFrame when _state == State.Stopped:
                    break;
                case PingFrame ping when _welcome != null:
                    HandlePing(ping.PingId, socket, _welcome);
                    break;
                case GatewaysFrame gateways when _welcome != null:
                    if (_options.DiscoversGateways)
                    {
                        _gateways.AddNamedUrls(gateways.Urls);
                    }
                    break;
                case GatewayFrame when _state == State.Connecting || frame is WelcomeFrame:
                    throw new ProtocolViolationException($"a connection in state={_state} expects no {frame.GetType().Name}");
                case UnconfirmedFrame:
                    _onRefused(new Outcome(Status.InternalError, "a host has not confirmed the tells of this connection"));
                    break;
                case RenewFrame when _state == State.Ready:
                    _renewalDelayMillis = MinRenewalDelayMillis;
                    _deadlineMillis = 0;
                    break;
                case ResultFrame result:
                    HandleResult(result);
                    break;
                case PartFrame { Channel: 0 } part:
                    _resultParts.Add(part.Bytes);
                    break;
                case ChannelFrame channelFrame:
                    _channels.HandleFrame(channelFrame);
                    break;
            }
        }

        private void HandleWelcome(WelcomeFrame frame)
        {
            _caller ??= frame.Caller;
            if (frame.Caller != _caller)
            {
                _stopRefusal = new Outcome(Status.Unauthenticated, $"the token is for caller={frame.Caller}, expected {_caller}; create a new client");
                _onRefused(_stopRefusal);
                Stop();
                return;
            }
            _welcome = frame;
            _epoch++;
            _ticket = frame.Ticket;
            _gateways.HandleWelcome(frame.Url);
        }

        private void HandlePing(long pingId, ISocket socket, WelcomeFrame welcome)
        {
            long suspendedMillis = _clock.GetSuspendedMillis();
            long nowMillis = _clock.GetMillis();
            socket.Send(ClientFrames.EncodePong(pingId, nowMillis - suspendedMillis));
            if (_state == State.Connecting)
            {
                _state = State.Ready;
                (_failureCount, _connectTimeoutCount) = (0, 0);
                _channels.Resume(socket, welcome);
                _requests.Resume(socket, welcome.MaxBodySize, nowMillis);
                _onConnectionChanged(true);
            }
        }

        private void HandleResult(ResultFrame frame)
        {
            Outcome outcome = Outcomes.ToOutcome(frame.Status, _resultParts.TakeBody(frame.Body), frame.FencingToken);
            if (_requests.TakePending(frame.Id) is Request request)
            {
                _channels.HandleReply(request.Actor, outcome.FencingToken);
                request.OnOutcome(outcome);
            }
        }

        private void HandleGoodbye(GoodbyeFrame frame)
        {
            Outcome refusal = Outcomes.ToRefusal(frame.Status, frame.Message);
            bool isUnavailable = refusal.Status == Status.Unavailable;
            if (!isUnavailable || _state == State.Connecting)
            {
                _onRefused(refusal);
            }
            EndConnection(isUnavailable ? refusal : Outcomes.CreateUnknown($"the connection ended: {frame.Message}"), frame.DelayMillis);
            if (frame.Action == GoodbyeFrame.StopAction)
            {
                _stopRefusal = refusal;
                Stop();
            }
        }

        private void HandleClose(string cause)
        {
            LastSocketError = $"{_gateways.CurrentUrl}: {cause}";
            EndConnection(Outcomes.CreateUnknown($"the connection ended: {cause}"), 0);
        }

        private void HandleDeadline()
        {
            switch (_state)
            {
                case State.Waiting:
                    _state = State.AwaitingToken;
                    RequestToken();
                    break;
                case State.AwaitingToken:
                    _tokenTimeoutCount++;
                    HandleTokenFailure("the request for a token timed out");
                    break;
                case State.Ready:
                    RequestToken();
                    break;
                case State.Leaving:
                    HandleClose("no GOODBYE has answered LEAVE");
                    break;
            }
        }

        private void RequestToken()
        {
            async Task<string> FetchTokenAsync() => await _options.FetchToken().ConfigureAwait(false) ?? "";
            _deadlineMillis = _clock.GetMillis() + ExtendTimeout(_requestTimeoutMillis, _tokenTimeoutCount);
            _tokenTask = FetchTokenAsync();
            PollToken();
        }

        private void PollToken()
        {
            if (_tokenTask is not { IsCompleted: true } task)
            {
                return;
            }
            _tokenTask = null;
            if (!task.IsCompletedSuccessfully || (_state == State.Ready && task.Result == _token))
            {
                HandleTokenFailure(task.Exception?.GetBaseException().Message ?? "the request for a token was canceled");
            }
            else if (_state == State.Ready)
            {
                (_token, _deadlineMillis) = (task.Result, long.MaxValue);
                _socket?.Send(ClientFrames.EncodeToken(_token));
            }
            else if (_state == State.AwaitingToken)
            {
                _socket = _options.OpenSocket(_gateways.CurrentUrl);
                (_token, _deadlineMillis, _silenceMillis) = (task.Result, long.MaxValue, 0);
                _tokenTimeoutCount = 0;
                _state = State.Connecting;
            }
        }

        private void HandleTokenFailure(string cause)
        {
            if (_state == State.AwaitingToken)
            {
                ScheduleReconnect(0);
                _onRefused(new Outcome(Status.Unavailable, $"cannot connect: {cause}"));
            }
            else if (_state == State.Ready)
            {
                _deadlineMillis = _clock.GetMillis() + _renewalDelayMillis;
                _renewalDelayMillis = Math.Min(2 * _renewalDelayMillis, MaxRenewalDelayMillis);
            }
        }

        private void EndConnection(Outcome pendingOutcome, long minDelayMillis)
        {
            State oldState = _state;
            CloseSocket();
            _welcome = null;
            _resultParts.Clear();
            _requests.EndPending(pendingOutcome);
            if (oldState == State.Stopped)
            {
                return;
            }
            ScheduleReconnect(minDelayMillis);
            if (oldState != State.Connecting)
            {
                _channels.Detach();
            }
            if (oldState == State.Ready)
            {
                _onConnectionChanged(false);
            }
        }

        private void CloseSocket()
        {
            LastClose = _socket?.CloseAsync(TimeSpan.Zero) ?? LastClose;
            _socket = null;
        }

        /// <summary>The delay doubles once every gateway has been tried, and jitter spreads the clients.</summary>
        private void ScheduleReconnect(long minDelayMillis)
        {
            long nowMillis = _clock.GetMillis();
            int roundCount = _failureCount++ / _gateways.Count;
            double backoffMillis = Math.Min(MaxReconnectDelayMillis, MinReconnectDelayMillis * Math.Pow(2, roundCount));
            _gateways.SelectNext(nowMillis);
            _state = State.Waiting;
            _deadlineMillis = nowMillis + minDelayMillis + (long)(backoffMillis * (0.5 + (_random.NextDouble() / 2)));
        }
    }
}
