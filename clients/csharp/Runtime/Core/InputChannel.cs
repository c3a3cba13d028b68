#nullable enable
using System;
using System.Collections.Generic;
using System.Net;
using Kinetra.Protocol;

namespace Kinetra.Core
{
    internal sealed class Input
    {
        public Input(string method, byte[] body, bool expectsReply, long? expiryMillis, Action<Outcome> onOutcome) =>
            (Method, Body, ExpectsReply, ExpiryMillis, OnOutcome) = (method, body, expectsReply, expiryMillis, onOutcome);

        public string Method { get; }
        public byte[] Body { get; }
        public bool ExpectsReply { get; }
        public long? ExpiryMillis { get; }
        public Action<Outcome> OnOutcome { get; set; }
    }

    /// <summary>
    /// The numbered inputs to one actor. An input gets its sequence when it is first sent, so one that
    /// still waits can be refused without a gap.
    /// <code>
    /// State on this connection   Event                           Next state
    /// Closed                     Flush with inputs, no session   Opening
    /// Closed                     Flush with inputs, a session    Open
    /// Opening                    A SESSION frame                 Open
    /// Any                        A CLOSED frame, Detach          Closed
    /// </code>
    /// </summary>
    internal sealed class InputChannel : Channel
    {
        private static readonly Outcome Applied = new Outcome(Status.Ok, "");
        private static readonly Outcome Expired = new Outcome(Status.Expired, "the input expired before it could be sent");

        /// <summary>The inputs with the sequences from <see cref="_firstUnconfirmed"/> on.</summary>
        private readonly List<Input> _unconfirmed = new List<Input>();
        private readonly List<Input> _waiting = new List<Input>();
        private State _state;
        private byte[] _session = Array.Empty<byte>();
        private long _firstUnconfirmed = 1;

        /// <summary>How many unconfirmed inputs were sent since the last BEGIN.</summary>
        private int _sentCount;

        public InputChannel(long number, string actor) : base(number, actor)
        {
        }

        private enum State
        {
            Closed,
            Opening,
            Open,
        }

        public bool IsIdle => _unconfirmed.Count + _waiting.Count == 0;

        public bool IsClosed => _state == State.Closed;

        /// <summary>Orders the channels by their last use.</summary>
        public long UseIndex { get; set; }

        /// <summary>Whether it has inputs, of which none was sent.</summary>
        public bool HasOnlyWaitingInputs => _unconfirmed.Count == 0 && _waiting.Count > 0;

        public void Add(Input input) => _waiting.Add(input);

        /// <summary>Returns a channel that takes over the waiting inputs.</summary>
        public InputChannel CreateSuccessor(long number)
        {
            var successor = new InputChannel(number, Actor) { UseIndex = UseIndex };
            successor._waiting.AddRange(_waiting);
            _waiting.Clear();
            return successor;
        }

        /// <summary>
        /// Sends what this connection has not had yet. If <paramref name="isContended"/>, another channel awaits a slot,
        /// and new inputs wait for the outcomes of the sent ones.
        /// </summary>
        public void Flush(ISocket socket, long maxBodySize, long suspendedMillis, bool isContended)
        {
            if (_state == State.Closed && !IsIdle)
            {
                long firstUnsent = _firstUnconfirmed + (_session.Length > 0 ? _unconfirmed.Count : 0);
                socket.Send(ClientFrames.EncodeBegin(Number, Actor, _session, _firstUnconfirmed, firstUnsent));
                _state = _session.Length > 0 ? State.Open : State.Opening;
                _sentCount = 0;
            }
            if (_state == State.Open)
            {
                RefuseWaiting(maxBodySize, (input, maxSize) => Outcomes.CheckBodySize(input.Body, maxSize));
                if (!isContended || _unconfirmed.Count == 0)
                {
                    _unconfirmed.AddRange(_waiting);
                    _waiting.Clear();
                }
                for (; _sentCount < _unconfirmed.Count; _sentCount++)
                {
                    Input input = _unconfirmed[_sentCount];
                    long? expiryMillis = input.ExpiryMillis is long millis ? Math.Max(0, millis - suspendedMillis) : (long?)null;
                    socket.Send(ClientFrames.EncodeInput(
                        Number, _firstUnconfirmed + _sentCount, _sentCount, input.ExpectsReply, expiryMillis, input.Method, input.Body));
                }
            }
        }

        public void RefuseExpired(long nowMillis) => RefuseWaiting(nowMillis, (input, now) => now > input.ExpiryMillis ? Expired : null);

        public void HandleFrame(ChannelFrame frame)
        {
            switch (frame)
            {
                case SessionFrame session when _state == State.Opening && !session.Session.IsEmpty:
                    _session = session.Session.ToArray();
                    _state = State.Open;
                    break;
                case OutcomeFrame outcome when _state == State.Open && outcome.Sequence < _firstUnconfirmed + _unconfirmed.Count:
                    Outcome last = Outcomes.ToOutcome(outcome.Status, Parts.TakeBody(outcome.Body), 0);
                    EndInputsBelow(outcome.Sequence, Applied);
                    EndInputsBelow(outcome.Sequence + 1, last);
                    break;
                case ClosedFrame closed:
                    HandleClosed(closed);
                    break;
                default:
                    throw new ProtocolViolationException($"a channel in state={_state} expects no such {frame.GetType().Name}");
            }
        }

        public override void Detach()
        {
            _state = State.Closed;
            Parts.Clear();
        }

        /// <param name="refusal">The outcome of the inputs that were never sent.</param>
        public void EndInputs(Outcome refusal)
        {
            EndInputsBelow(long.MaxValue, Outcomes.CreateUnknown(refusal.Message));
            RefuseWaiting(refusal, (_, outcome) => outcome);
        }

        private void HandleClosed(ClosedFrame frame)
        {
            Detach();
            _session = Array.Empty<byte>();
            EndInputsBelow(frame.FirstUnapplied, Outcomes.CreateUnknown(frame.Message));
            if (frame.Status != Outcomes.SessionEndedStatus)
            {
                Outcome refusal = Outcomes.ToRefusal(frame.Status, frame.Message);
                EndInputsBelow(long.MaxValue, refusal);
                EndInputs(refusal);
            }
        }

        private void EndInputsBelow(long sequence, Outcome outcome)
        {
            int count = (int)Math.Clamp(sequence - _firstUnconfirmed, 0, _unconfirmed.Count);
            for (int index = 0; index < count; index++)
            {
                _unconfirmed[index].OnOutcome(outcome);
            }
            _unconfirmed.RemoveRange(0, count);
            _firstUnconfirmed += count;
            _sentCount = Math.Max(0, _sentCount - count);
        }

        /// <summary>It takes <paramref name="argument"/> so that a poll allocates no closure.</summary>
        private void RefuseWaiting<T>(T argument, Func<Input, T, Outcome?> checkInput)
        {
            int keptCount = 0;
            for (int index = 0; index < _waiting.Count; index++)
            {
                if (checkInput(_waiting[index], argument) is Outcome refusal)
                {
                    _waiting[index].OnOutcome(refusal);
                }
                else
                {
                    _waiting[keptCount++] = _waiting[index];
                }
            }
            _waiting.RemoveRange(keptCount, _waiting.Count - keptCount);
        }
    }
}
