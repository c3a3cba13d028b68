#nullable enable
using System;
using System.Net;
using Kinetra.Protocol;

namespace Kinetra.Core
{
    internal sealed class WatchListener
    {
        public WatchListener(Action<ActorUpdate> onUpdate, Action onDetached, Action<Outcome> onRefused) =>
            (OnUpdate, OnDetached, OnRefused) = (onUpdate, onDetached, onRefused);

        public Action<ActorUpdate> OnUpdate { get; }
        public Action OnDetached { get; }
        public Action<Outcome> OnRefused { get; }
    }

    /// <summary>One watch: the base of its deltas, and the position that it hands to the next gateway.</summary>
    internal sealed class WatchChannel : ReceiverChannel
    {
        private (ulong FencingToken, long Sequence) _position;

        /// <summary>The last update, while deltas may follow it.</summary>
        private ActorUpdate? _base;
        private bool _isDetached;

        public WatchChannel(long number, string actor, WatchListener listener)
            : base(number, actor, listener.OnRefused) => Listener = listener;

        public WatchListener Listener { get; }

        public override byte[] EncodeOpen() => ClientFrames.EncodeWatch(Number, Actor, _position.FencingToken, _position.Sequence);

        /// <summary>Keeps the next gateway from sending updates of an activation before the one that has replied.</summary>
        public void HandleReply(ulong fencingToken)
        {
            if (fencingToken > _position.FencingToken)
            {
                _position = (fencingToken, 0);
            }
        }

        public override void HandleFrame(ChannelFrame frame)
        {
            switch (frame)
            {
                case StateFrame state:
                    ReportUpdate(state.FencingToken, state.Sequence, Parts.TakeBody(state.Body));
                    break;
                case DeltaFrame delta when _base != null:
                    byte[] body = Delta.Apply(_base.Body.Bytes, Parts.TakeBody(delta.Edits));
                    ReportUpdate(_base.FencingToken, _base.Sequence + delta.SequenceStep, body);
                    break;
                case DetachedFrame:
                    Detach();
                    break;
                default:
                    throw new ProtocolViolationException($"the watch of actor={Actor} expects no {frame.GetType().Name}");
            }
        }

        public override void Detach()
        {
            _base = null;
            Parts.Clear();
            if (!_isDetached)
            {
                _isDetached = true;
                Listener.OnDetached();
            }
        }

        private void ReportUpdate(ulong fencingToken, long sequence, ReadOnlyMemory<byte> body)
        {
            _position = (fencingToken, sequence);
            _base = new ActorUpdate(new Body(body), fencingToken, sequence);
            _isDetached = false;
            Listener.OnUpdate(_base);
        }
    }
}
