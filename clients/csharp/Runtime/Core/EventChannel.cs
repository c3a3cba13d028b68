#nullable enable
using System;
using System.Linq;
using System.Net;
using Kinetra.Protocol;

namespace Kinetra.Core
{
    internal sealed class TopicListener
    {
        public TopicListener(Action<TopicEvent> onEvent, Action<TopicPosition> onPosition, Action<Outcome> onRefused) =>
            (OnEvent, OnPosition, OnRefused) = (onEvent, onPosition, onRefused);

        public Action<TopicEvent> OnEvent { get; }
        public Action<TopicPosition> OnPosition { get; }
        public Action<Outcome> OnRefused { get; }
    }

    /// <summary>One subscription, and the cursor that it hands to the next gateway.</summary>
    internal sealed class EventChannel : ReceiverChannel
    {
        private const string HexDigits = "0123456789abcdef";

        private readonly TopicListener _listener;
        private readonly bool _fromOldest;

        /// <summary>In hexadecimal, and empty if there is none.</summary>
        private string _cursor;

        /// <summary>Whether a connection has ended before it told where this subscription starts.</summary>
        private bool _isStartLost;

        public EventChannel(long number, string actor, TopicListener listener, string cursor, bool fromOldest)
            : base(number, actor, listener.OnRefused) => (_listener, _cursor, _fromOldest) = (listener, cursor, fromOldest);

        public override byte[] EncodeOpen()
        {
            byte[] cursor = Enumerable.Range(0, _cursor.Length / 2).Select(index => Convert.ToByte(_cursor.Substring(2 * index, 2), 16)).ToArray();
            return ClientFrames.EncodeSubscribe(Number, Actor, _fromOldest ? (byte)1 : (byte)0, cursor);
        }

        public override void HandleFrame(ChannelFrame frame)
        {
            switch (frame)
            {
                case EventFrame next:
                    _cursor = FormatCursor(next.Cursor);
                    _listener.OnEvent(new TopicEvent(new Body(Parts.TakeBody(next.Body)), _cursor));
                    break;
                case PositionFrame position:
                    _cursor = FormatCursor(position.Cursor);
                    _listener.OnPosition(new TopicPosition(position.IsGap || _isStartLost, _cursor));
                    _isStartLost = false;
                    break;
                default:
                    throw new ProtocolViolationException($"the subscription to actor={Actor} expects no {frame.GetType().Name}");
            }
        }

        public override void Detach()
        {
            Parts.Clear();
            _isStartLost = _cursor.Length == 0 && !_fromOldest;
        }

        private static string FormatCursor(ReadOnlyMemory<byte> cursor) =>
            string.Create(2 * cursor.Length, cursor, (digits, bytes) =>
            {
                for (int index = 0; index < bytes.Length; index++)
                {
                    digits[2 * index] = HexDigits[bytes.Span[index] >> 4];
                    digits[(2 * index) + 1] = HexDigits[bytes.Span[index] & 15];
                }
            });
    }
}
