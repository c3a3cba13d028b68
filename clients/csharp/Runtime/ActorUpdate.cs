#nullable enable
namespace Kinetra
{
    /// <summary>One published state. The pair of token and sequence increases from update to update.</summary>
    public sealed class ActorUpdate
    {
        internal ActorUpdate(Body body, ulong fencingToken, long sequence)
        {
            Body = body;
            FencingToken = fencingToken;
            Sequence = sequence;
        }

        /// <summary>The complete state.</summary>
        public Body Body { get; }

        /// <summary>The token of the activation that published it.</summary>
        public ulong FencingToken { get; }

        /// <summary>Its number within that activation.</summary>
        public long Sequence { get; }
    }
}
