#nullable enable
using System;
using System.Collections.Generic;
using System.Linq;
using Kinetra.Protocol;

namespace Kinetra.Core
{
    /// <summary>A client's watches, subscriptions and numbered inputs, which outlive its connections.</summary>
    internal sealed class Channels
    {
        private const int InitialChannelCount = 256;
        private const int InitialWindowCount = 1_024;
        private const int InitialWindowSize = 256 * 1_024;

        private readonly Dictionary<long, Channel> _channelsByNumber = new Dictionary<long, Channel>();
        private readonly Dictionary<string, WatchChannel> _watchesByActor = new Dictionary<string, WatchChannel>();
        private readonly Dictionary<string, InputChannel> _inputChannelsByActor = new Dictionary<string, InputChannel>();
        private readonly DeviceClock _clock;

        /// <summary>The numbers of the input channels that wait for a slot at the gateway.</summary>
        private readonly SortedSet<long> _heldNumbers = new SortedSet<long>();

        /// <summary>Set while a gateway reads frames.</summary>
        private ISocket? _socket;
        private WelcomeFrame? _limits;
        private long _nextNumber = 1;
        private long _useCount;
        private int _inputCount;
        private long _inputSize;

        public Channels(DeviceClock clock) => _clock = clock;

        private long MaxBodySize => _limits?.MaxBodySize ?? long.MaxValue;

        private long WindowSize => _limits?.WindowSize ?? InitialWindowSize;

        private bool HasFreeSlot => _channelsByNumber.Count - _heldNumbers.Count < (_limits?.MaxChannelCount ?? InitialChannelCount);

        /// <summary>Returns the action that cancels the watch.</summary>
        public Action? AddWatch(string actor, WatchListener listener)
        {
            if (_watchesByActor.ContainsKey(actor))
            {
                throw new InvalidOperationException($"actor={actor} is already watched by this client");
            }
            if (Outcomes.CheckName(actor) is Outcome refusal)
            {
                listener.OnRefused(refusal);
                return null;
            }
            return OpenReceiver(_watchesByActor[actor] = new WatchChannel(AllocateNumber(), actor, listener));
        }

        /// <summary>Returns the action that cancels the subscription.</summary>
        public Action? AddSubscription(string actor, TopicListener listener, string cursor, bool fromOldest)
        {
            if (Outcomes.CheckName(actor) is Outcome refusal)
            {
                listener.OnRefused(refusal);
                return null;
            }
            return OpenReceiver(new EventChannel(AllocateNumber(), actor, listener, cursor, fromOldest));
        }

        public void AddInput(string actor, Input input)
        {
            Outcome? refusal = Outcomes.CheckName(actor) ?? Outcomes.CheckName(input.Method)
                ?? Outcomes.CheckBodySize(input.Body, MaxBodySize) ?? CheckWindow(input.Body.Length);
            if (refusal != null)
            {
                input.OnOutcome(refusal);
                return;
            }
            if (!_inputChannelsByActor.TryGetValue(actor, out InputChannel channel))
            {
                channel = new InputChannel(_nextNumber++, actor);
                HoldChannel(channel);
            }
            channel.UseIndex = _useCount++;
            _inputCount++;
            _inputSize += input.Body.Length;
            input.OnOutcome += _ =>
            {
                _inputCount--;
                _inputSize -= input.Body.Length;
            };
            channel.Add(input);
            Flush(channel);
            AdmitHeldChannels();
        }

        /// <summary>Continues every channel on a new connection.</summary>
        public void Resume(ISocket socket, WelcomeFrame limits)
        {
            (_socket, _limits) = (socket, limits);
            foreach (ReceiverChannel receiver in _channelsByNumber.Values.OfType<ReceiverChannel>())
            {
                socket.Send(receiver.EncodeOpen());
            }
            foreach (InputChannel channel in _inputChannelsByActor.Values)
            {
                Flush(channel);
            }
        }

        /// <summary>Sends nothing more on this connection, which may still deliver frames.</summary>
        public void Suspend() => _socket = null;

        public void Detach()
        {
            Suspend();
            foreach (Channel channel in _channelsByNumber.Values)
            {
                channel.Detach();
            }
        }

        public void HandleFrame(ChannelFrame frame)
        {
            _channelsByNumber.TryGetValue(frame.Channel, out Channel? channel);
            switch (channel, frame)
            {
                case (not null, PartFrame part):
                    channel.Parts.Add(part.Bytes);
                    break;
                case (InputChannel inputs, _):
                    inputs.HandleFrame(frame);
                    if (frame is OutcomeFrame && _heldNumbers.Count > 0 && inputs.HasOnlyWaitingInputs)
                    {
                        // It yields its slot, and its waiting inputs queue behind the held channels.
                        CloseInputChannel(inputs);
                        HoldChannel(inputs.CreateSuccessor(_nextNumber++));
                    }
                    else
                    {
                        Flush(inputs);
                    }
                    AdmitHeldChannels();
                    break;
                case (ReceiverChannel receiver, ClosedFrame closed):
                    RemoveReceiver(receiver);
                    receiver.OnRefused(Outcomes.ToRefusal(closed.Status, closed.Message));
                    break;
                case (ReceiverChannel receiver, _):
                    receiver.HandleFrame(frame);
                    break;
            }
        }

        public void HandleReply(string actor, ulong fencingToken) => _watchesByActor.GetValueOrDefault(actor)?.HandleReply(fencingToken);

        public void Poll(long nowMillis)
        {
            foreach (InputChannel channel in _inputChannelsByActor.Values)
            {
                channel.RefuseExpired(nowMillis);
            }
            AdmitHeldChannels();
        }

        /// <param name="refusal">The outcome of each channel, and of the inputs that were never sent.</param>
        public void Stop(Outcome refusal)
        {
            foreach (InputChannel channel in _inputChannelsByActor.Values.ToList())
            {
                if (channel.IsIdle)
                {
                    CloseInputChannel(channel);
                }
                channel.EndInputs(refusal);
            }
            foreach (ReceiverChannel receiver in _channelsByNumber.Values.OfType<ReceiverChannel>())
            {
                receiver.OnRefused(refusal);
            }
            Suspend();
            _channelsByNumber.Clear();
            _watchesByActor.Clear();
            _inputChannelsByActor.Clear();
            _heldNumbers.Clear();
        }

        private Outcome? CheckWindow(int bodySize)
        {
            bool isFull = _inputCount >= (_limits?.WindowCount ?? InitialWindowCount)
                || (_inputCount > 0 && _inputSize + bodySize > WindowSize);
            return isFull ? new Outcome(Status.Overloaded, $"{_inputCount} inputs are still unconfirmed") : null;
        }

        private long AllocateNumber()
        {
            _ = TryFreeSlot();
            return _nextNumber++;
        }

        /// <summary>At the gateway's limit, this closes the idle input channel that was used least recently.</summary>
        private bool TryFreeSlot()
        {
            while (!HasFreeSlot
                && _inputChannelsByActor.Values.Where(c => c.IsIdle).OrderBy(c => c.UseIndex).FirstOrDefault() is InputChannel oldest)
            {
                CloseInputChannel(oldest);
            }
            return HasFreeSlot;
        }

        /// <summary>If receivers have all slots, none becomes idle, so the gateway gets the channel to refuse.</summary>
        private void AdmitHeldChannels()
        {
            while (_heldNumbers.Count > 0 && (TryFreeSlot() || _heldNumbers.Count == _inputChannelsByActor.Count))
            {
                // Freeing a slot also drops the held channels whose inputs have expired.
                if (_heldNumbers.Count > 0)
                {
                    long oldest = _heldNumbers.Min;
                    _heldNumbers.Remove(oldest);
                    Flush((InputChannel)_channelsByNumber[oldest]);
                }
            }
        }

        private void HoldChannel(InputChannel channel)
        {
            _heldNumbers.Add(channel.Number);
            _channelsByNumber[channel.Number] = _inputChannelsByActor[channel.Actor] = channel;
        }

        private void CloseInputChannel(InputChannel channel)
        {
            _channelsByNumber.Remove(channel.Number);
            _inputChannelsByActor.Remove(channel.Actor);
            _heldNumbers.Remove(channel.Number);
            if (!channel.IsClosed)
            {
                _socket?.Send(ClientFrames.EncodeClose(channel.Number));
            }
        }

        private Action OpenReceiver(ReceiverChannel receiver)
        {
            _channelsByNumber[receiver.Number] = receiver;
            _socket?.Send(receiver.EncodeOpen());
            return () =>
            {
                if (RemoveReceiver(receiver))
                {
                    _socket?.Send(ClientFrames.EncodeClose(receiver.Number));
                }
            };
        }

        private bool RemoveReceiver(ReceiverChannel receiver)
        {
            if (_watchesByActor.GetValueOrDefault(receiver.Actor) == receiver)
            {
                _watchesByActor.Remove(receiver.Actor);
            }
            return _channelsByNumber.Remove(receiver.Number);
        }

        private void Flush(InputChannel channel)
        {
            if (_socket != null && !_heldNumbers.Contains(channel.Number))
            {
                channel.Flush(_socket, Math.Min(MaxBodySize, WindowSize), _clock.GetSuspendedMillis(), isContended: _heldNumbers.Count > 0);
            }
        }
    }
}
