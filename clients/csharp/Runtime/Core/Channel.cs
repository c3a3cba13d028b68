#nullable enable
using Kinetra.Protocol;

namespace Kinetra.Core
{
    /// <summary>One watch, or the inputs to one actor. It keeps its number across connections.</summary>
    internal abstract class Channel
    {
        protected Channel(long number, string actor) => (Number, Actor) = (number, actor);

        public long Number { get; }
        public string Actor { get; }
        public Parts Parts { get; } = new Parts();

        /// <summary>Forgets what belongs to the connection.</summary>
        public abstract void Detach();
    }
}
