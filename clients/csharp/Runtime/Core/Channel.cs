#nullable enable
using System;
using Kinetra.Protocol;

namespace Kinetra.Core
{
    /// <summary>One watch, one subscription, or the inputs to one actor. It keeps its number across connections.</summary>
    internal abstract class Channel
    {
        protected Channel(long number, string actor) => (Number, Actor) = (number, actor);

        public long Number { get; }
        public string Actor { get; }
        public Parts Parts { get; } = new Parts();

        /// <summary>Forgets what belongs to the connection.</summary>
        public abstract void Detach();
    }

    /// <summary>A watch or a subscription: each connection opens it with one frame, and a refusal ends it.</summary>
    internal abstract class ReceiverChannel : Channel
    {
        protected ReceiverChannel(long number, string actor, Action<Outcome> onRefused) : base(number, actor) => OnRefused = onRefused;

        public Action<Outcome> OnRefused { get; }

        public abstract byte[] EncodeOpen();

        public abstract void HandleFrame(ChannelFrame frame);
    }
}
