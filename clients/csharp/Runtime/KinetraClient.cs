#nullable enable
using System;
using System.Text.RegularExpressions;
using System.Threading;
using System.Threading.Tasks;
using Kinetra.Core;
using Kinetra.Protocol;

namespace Kinetra
{
    /// <summary>
    /// Calls and watches actors, which are named <c>kind/name</c>. It connects to one gateway at a time,
    /// moves to the next when that one fails, and continues its watches, subscriptions and inputs there.
    /// </summary>
    /// <remarks>
    /// Use it from one thread, and call <see cref="Pump"/> there in every frame. Callbacks run only inside
    /// <see cref="Pump"/>, <see cref="Dispose"/> and <see cref="CloseAsync"/>, and may call the client.
    /// </remarks>
    public sealed class KinetraClient : IDisposable
    {
        /// <summary>The only JSON that the client reads: one field of a lookup's result.</summary>
        private static readonly Regex GatewayField = new Regex("\"gateway\":\"([^\"\\\\]+)\"");
        private static readonly Regex CursorFormat = new Regex(@"^([0-9a-f]{2}){0,32}\z");

        private readonly CallbackQueue _callbacks = new CallbackQueue();
        private readonly ClientCore _core;
        private readonly DeviceClock _clock;
        private bool _isDisposed;

        /// <summary>Creates a client, which begins to connect at its first <see cref="Pump"/>.</summary>
        /// <exception cref="ArgumentException">A URL, the player or a timeout is invalid.</exception>
        public KinetraClient(ClientOptions options)
        {
            _clock = new DeviceClock(options);
            _core = new ClientCore(
                options.Copy(),
                _clock,
                _callbacks.Defer<bool>(isConnected => ConnectionChanged?.Invoke(isConnected)),
                _callbacks.Defer<Outcome>(ReportRefusal));
        }

        /// <summary>Reports each change of <see cref="IsConnected"/>.</summary>
        public event Action<bool>? ConnectionChanged;

        /// <summary>Reports the refusals of a connection, and of messages and watches without a callback.</summary>
        public event Action<Outcome>? Refused;

        /// <summary>Whether a gateway takes requests at the moment.</summary>
        public bool IsConnected => _core.IsConnected;

        /// <summary>The URL and the cause of the last socket that failed, such as an untrusted certificate, or empty.</summary>
        public string LastSocketError => _core.LastSocketError;

        /// <summary>
        /// Reads what has arrived, applies the timeouts and runs the callbacks, without blocking. If a
        /// callback throws, the exception leaves this method, and the next call runs the remaining ones.
        /// </summary>
        public void Pump()
        {
            // Without a synchronization context, CloseAsync pumps on another thread.
            lock (_core)
            {
                _core.Poll();
                _callbacks.RunQueued();
            }
        }

        /// <summary>Calls a method of an actor, at most once. While disconnected, it waits for a connection.</summary>
        public void Call(string actor, string method, Body body, Action<Outcome> onOutcome) =>
            SendRequest(Operation.Call, actor, method, body, onOutcome);

        /// <summary>Sends a one-way message, at most once. Returns false, and sends nothing, while disconnected.</summary>
        public bool Tell(string actor, string method, Body body = default)
        {
            if (IsConnected)
            {
                SendRequest(Operation.Tell, actor, method, body, ReportRefusal);
            }
            return IsConnected;
        }

        /// <summary>
        /// Sends a numbered input, and repeats it on each new connection until it has its outcome. The
        /// actor handles this client's inputs in order, and none twice.
        /// </summary>
        /// <param name="actor">The actor, as <c>kind/name</c>.</param>
        /// <param name="method">A method of its route.</param>
        /// <param name="body">The method's body.</param>
        /// <param name="onOutcome">Runs once. Without it, a refusal goes to <see cref="Refused"/>.</param>
        /// <param name="lifetime">After this time the input is refused as expired instead of applied.</param>
        /// <param name="expectsReply">Whether the outcome has the actor's reply.</param>
        public void SendInput(
            string actor,
            string method,
            Body body = default,
            Action<Outcome>? onOutcome = null,
            TimeSpan? lifetime = null,
            bool expectsReply = false)
        {
            if (lifetime < TimeSpan.Zero)
            {
                throw new ArgumentOutOfRangeException(nameof(lifetime), lifetime, "must not be negative");
            }
            long? expiryMillis = _clock.GetMillis() + (long?)lifetime?.TotalMilliseconds;
            Action<Outcome> callback = _callbacks.Defer(onOutcome ?? ReportRefusal);
            _core.SendInput(actor, new Input(method, body.Bytes.ToArray(), expectsReply, expiryMillis, callback));
        }

        /// <summary>Starts an actor; <see cref="Status.AlreadyExists"/> refuses all callers but one.</summary>
        public void Create(string actor, Action<Outcome> onOutcome) =>
            SendRequest(Operation.Create, actor, "", default, onOutcome);

        /// <summary>Finds the fencing token of an actor's current activation, without starting one.</summary>
        public void Lookup(string actor, Action<Outcome> onOutcome) =>
            SendRequest(Operation.Lookup, actor, "", default, onOutcome);

        /// <summary>
        /// Moves to the gateway on the actor's node or machine, if that is another one. Pending requests
        /// end first, and watches and inputs continue there.
        /// </summary>
        /// <param name="actor">The actor, as <c>kind/name</c>.</param>
        /// <param name="onDecided">Gets whether a move has begun.</param>
        public void MoveNear(string actor, Action<bool>? onDecided = null) =>
            Lookup(actor, outcome =>
            {
                Match field = GatewayField.Match(outcome.Reply.ToString());
                bool hasBegun = field.Success && _core.TryMoveTo(field.Groups[1].Value);
                onDecided?.Invoke(hasBegun);
            });

        /// <summary>Receives the states that an actor and its successors publish, until the result is disposed.</summary>
        /// <param name="actor">The actor, as <c>kind/name</c>.</param>
        /// <param name="onUpdate">Gets each state. The first one after a detachment may repeat the latest.</param>
        /// <param name="onDetached">The actor or the connection is gone for now, and the watch continues.</param>
        /// <param name="onRefused">The watch has ended. Without it, the refusal goes to <see cref="Refused"/>.</param>
        /// <exception cref="InvalidOperationException">This client already watches the actor.</exception>
        public IDisposable Watch(
            string actor, Action<ActorUpdate> onUpdate, Action? onDetached = null, Action<Outcome>? onRefused = null)
        {
            var handle = new ChannelHandle();
            bool IsActive() => !handle.IsDisposed && !_isDisposed;
            Action<bool> reportDetachment = _callbacks.Defer<bool>(_ => onDetached?.Invoke(), IsActive);
            handle.Cancel = _core.AddWatch(actor, new WatchListener(
                _callbacks.Defer(onUpdate, IsActive),
                () => reportDetachment(true),
                _callbacks.Defer(onRefused ?? ReportRefusal, IsActive)));
            return handle;
        }

        /// <summary>
        /// Receives each event of a topic once and in order, or a gap in place of those that are no longer
        /// retained, until the result is disposed.
        /// </summary>
        /// <param name="topic">The topic, as <c>kind/name</c>.</param>
        /// <param name="onEvent">Gets each event.</param>
        /// <param name="onPosition">The subscription has begun or resumed, possibly after a gap.</param>
        /// <param name="onRefused">The subscription has ended. Without it, the refusal goes to <see cref="Refused"/>.</param>
        /// <param name="cursor">The cursor after which to continue, or empty.</param>
        /// <param name="fromOldest">Without a cursor, whether to begin with the oldest retained event instead of the next one.</param>
        /// <exception cref="ArgumentException">The cursor is not that of an event or a position.</exception>
        public IDisposable Subscribe(
            string topic,
            Action<TopicEvent> onEvent,
            Action<TopicPosition>? onPosition = null,
            Action<Outcome>? onRefused = null,
            string cursor = "",
            bool fromOldest = false)
        {
            if (!CursorFormat.IsMatch(cursor))
            {
                throw new ArgumentException($"cursor={cursor} must be that of an event or a position", nameof(cursor));
            }
            var handle = new ChannelHandle();
            bool IsActive() => !handle.IsDisposed && !_isDisposed;
            var listener = new TopicListener(
                _callbacks.Defer(onEvent, IsActive),
                _callbacks.Defer<TopicPosition>(position => onPosition?.Invoke(position), IsActive),
                _callbacks.Defer(onRefused ?? ReportRefusal, IsActive));
            handle.Cancel = _core.AddSubscription(topic, listener, cursor, fromOldest);
            return handle;
        }

        /// <summary>Ends the connection, every watch and every subscription, and runs the callbacks of pending requests and inputs.</summary>
        public void Dispose()
        {
            lock (_core)
            {
                _isDisposed = true;
                _core.Stop();
                _callbacks.RunQueued();
            }
        }

        /// <summary>
        /// Like <see cref="Dispose"/>, and completes once the gateway has read the last messages. Await it
        /// before the process exits. It then reports their refusals, in the caller's synchronization context if there is one.
        /// </summary>
        public Task CloseAsync()
        {
            Dispose();
            return PumpAfterCloseAsync(SynchronizationContext.Current);
        }

        private async Task PumpAfterCloseAsync(SynchronizationContext? context)
        {
            // Awaiting the context would deadlock a caller that blocks on the result.
            await _core.LastClose.ConfigureAwait(false);
            if (context == null)
            {
                Pump();
            }
            else
            {
                context.Post(_ => Pump(), null);
            }
        }

        private void SendRequest(Operation operation, string actor, string method, Body body, Action<Outcome> onOutcome) =>
            _core.SendRequest(new Request(operation, actor, method, body.Bytes.ToArray(), _callbacks.Defer(onOutcome)));

        private void ReportRefusal(Outcome outcome)
        {
            if (outcome.IsRefused)
            {
                Refused?.Invoke(outcome);
            }
        }

        private sealed class ChannelHandle : IDisposable
        {
            public Action? Cancel { get; set; }

            public bool IsDisposed { get; private set; }

            public void Dispose()
            {
                IsDisposed = true;
                Cancel?.Invoke();
            }
        }
    }
}
