#nullable enable
namespace Kinetra
{
    /// <summary>One event of a topic.</summary>
    public sealed class TopicEvent
    {
        internal TopicEvent(Body body, string cursor) => (Body, Cursor) = (body, cursor);

        /// <summary>The event.</summary>
        public Body Body { get; }

        /// <summary>Text that may be stored. A subscription that names it continues after this event.</summary>
        public string Cursor { get; }
    }

    /// <summary>The point at which a subscription has begun or resumed.</summary>
    public sealed class TopicPosition
    {
        internal TopicPosition(bool isGap, string cursor) => (IsGap, Cursor) = (isGap, cursor);

        /// <summary>Whether events before this point were missed.</summary>
        public bool IsGap { get; }

        /// <summary>Text that may be stored. A subscription that names it continues from this point.</summary>
        public string Cursor { get; }
    }
}
