#nullable enable
using System;
using System.Collections.Generic;
using System.Net;

namespace Kinetra.Protocol
{
    /// <summary>A frame that a gateway sends. docs/reference/protocol.md specifies the fields.</summary>
    internal abstract class GatewayFrame
    {
        /// <summary>Returns the frames of one WebSocket message, without those of unknown types.</summary>
        public static List<GatewayFrame> DecodeAll(ReadOnlyMemory<byte> message)
        {
            var frames = new List<GatewayFrame>();
            for (var reader = new FrameReader(message); reader.HasBytes;)
            {
                if (ReadFields(reader.ReadByte(), new FrameReader(reader.ReadBytes())) is GatewayFrame frame)
                {
                    frames.Add(frame);
                }
            }
            return frames;
        }

        private static GatewayFrame? ReadFields(byte type, FrameReader reader) => type switch
        {
            0x41 => new WelcomeFrame(reader),
            0x42 => new GatewaysFrame(reader),
            0x43 => new PingFrame(reader),
            0x44 => new ResultFrame(reader),
            0x45 => new StateFrame(reader),
            0x46 => new DeltaFrame(reader),
            0x47 => new DetachedFrame(reader),
            0x48 => new SessionFrame(reader),
            0x49 => new OutcomeFrame(reader),
            0x4A => new ClosedFrame(reader),
            0x4B => new PartFrame(reader),
            0x4C => new RenewFrame(),
            0x4D => new GoodbyeFrame(reader),
            0x4E => new PositionFrame(reader),
            0x4F => new EventFrame(reader),
            0x50 => new UnconfirmedFrame(),
            _ => null,
        };
    }

    internal abstract class ChannelFrame : GatewayFrame
    {
        protected ChannelFrame(FrameReader reader) => Channel = reader.ReadUint();

        public long Channel { get; }
    }

    internal sealed class WelcomeFrame : GatewayFrame
    {
        public WelcomeFrame(FrameReader reader)
        {
            Caller = reader.ReadText();
            Url = reader.ReadText();
            PingMillis = reader.ReadUint();
            MaxBodySize = reader.ReadUint();
            MaxChannelCount = reader.ReadUint();
            WindowCount = reader.ReadUint();
            WindowSize = reader.ReadUint();
            Ticket = reader.ReadUint();
        }

        public string Caller { get; }
        public string Url { get; }
        public long PingMillis { get; }
        public long MaxBodySize { get; }
        public long MaxChannelCount { get; }
        public long WindowCount { get; }
        public long WindowSize { get; }
        public long Ticket { get; }
    }

    internal sealed class GatewaysFrame : GatewayFrame
    {
        public GatewaysFrame(FrameReader reader)
        {
            while (reader.HasBytes)
            {
                Urls.Add(reader.ReadText());
            }
        }

        public List<string> Urls { get; } = new List<string>();
    }

    internal sealed class PingFrame : GatewayFrame
    {
        public PingFrame(FrameReader reader)
        {
            PingId = reader.ReadUint();
        }

        public long PingId { get; }
    }

    internal sealed class ResultFrame : GatewayFrame
    {
        public ResultFrame(FrameReader reader)
        {
            Id = reader.ReadUint();
            Status = reader.ReadByte();
            FencingToken = reader.ReadLong();
            Body = reader.ReadRest();
        }

        public long Id { get; }
        public byte Status { get; }
        public ulong FencingToken { get; }
        public ReadOnlyMemory<byte> Body { get; }
    }

    internal sealed class StateFrame : ChannelFrame
    {
        public StateFrame(FrameReader reader) : base(reader)
        {
            FencingToken = reader.ReadLong();
            Sequence = reader.ReadUint();
            Body = reader.ReadRest();
        }

        public ulong FencingToken { get; }
        public long Sequence { get; }
        public ReadOnlyMemory<byte> Body { get; }
    }

    internal sealed class DeltaFrame : ChannelFrame
    {
        public DeltaFrame(FrameReader reader) : base(reader)
        {
            SequenceStep = reader.ReadUint();
            Edits = reader.ReadRest();
        }

        public long SequenceStep { get; }
        public ReadOnlyMemory<byte> Edits { get; }
    }

    internal sealed class DetachedFrame : ChannelFrame
    {
        public DetachedFrame(FrameReader reader) : base(reader)
        {
        }
    }

    internal sealed class SessionFrame : ChannelFrame
    {
        public SessionFrame(FrameReader reader) : base(reader)
        {
            Session = reader.ReadBytes();
        }

        public ReadOnlyMemory<byte> Session { get; }
    }

    internal sealed class OutcomeFrame : ChannelFrame
    {
        public OutcomeFrame(FrameReader reader) : base(reader)
        {
            Sequence = reader.ReadUint();
            Status = reader.ReadByte();
            Body = reader.ReadRest();
        }

        public long Sequence { get; }
        public byte Status { get; }
        public ReadOnlyMemory<byte> Body { get; }
    }

    internal sealed class ClosedFrame : ChannelFrame
    {
        public ClosedFrame(FrameReader reader) : base(reader)
        {
            Status = reader.ReadByte();
            FirstUnapplied = reader.ReadUint();
            Message = reader.ReadText();
        }

        public byte Status { get; }
        public long FirstUnapplied { get; }
        public string Message { get; }
    }

    internal sealed class PartFrame : ChannelFrame
    {
        public PartFrame(FrameReader reader) : base(reader)
        {
            Bytes = reader.ReadRest();
        }

        public ReadOnlyMemory<byte> Bytes { get; }
    }

    internal sealed class PositionFrame : ChannelFrame
    {
        public PositionFrame(FrameReader reader) : base(reader)
        {
            byte gapFlag = reader.ReadByte();
            IsGap = gapFlag <= 1 ? gapFlag == 1 : throw new ProtocolViolationException($"is_gap={gapFlag} must be 0 or 1");
            Cursor = reader.ReadBytes();
        }

        public bool IsGap { get; }
        public ReadOnlyMemory<byte> Cursor { get; }
    }

    internal sealed class EventFrame : ChannelFrame
    {
        public EventFrame(FrameReader reader) : base(reader)
        {
            Cursor = reader.ReadBytes();
            Body = reader.ReadRest();
        }

        public ReadOnlyMemory<byte> Cursor { get; }
        public ReadOnlyMemory<byte> Body { get; }
    }

    internal sealed class RenewFrame : GatewayFrame
    {
    }

    internal sealed class UnconfirmedFrame : GatewayFrame
    {
    }

    internal sealed class GoodbyeFrame : GatewayFrame
    {
        public const byte StopAction = 0;
        private const byte MaxAction = 2;

        public GoodbyeFrame(FrameReader reader)
        {
            Status = reader.ReadByte();
            Action = reader.ReadByte();
            DelayMillis = reader.ReadUint();
            Message = reader.ReadText();
            if (Action > MaxAction)
            {
                throw new ProtocolViolationException($"action={Action} must be <= {MaxAction}");
            }
        }

        public byte Status { get; }
        public byte Action { get; }
        public long DelayMillis { get; }
        public string Message { get; }
    }
}
