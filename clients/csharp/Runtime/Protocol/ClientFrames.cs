#nullable enable
using System;
using System.Buffers;
using System.Buffers.Binary;
using System.Text;

namespace Kinetra.Protocol
{
    internal enum Operation : byte
    {
        Call,
        Tell,
        Create,
        Lookup,
    }

    /// <summary>Encodes the frames that a client sends. docs/reference/protocol.md specifies the fields.</summary>
    internal static class ClientFrames
    {
        private const int ReplyFlag = 1;
        private const int ExpiryFlag = 2;

        public static byte[] EncodeHello(long version, byte[] stream, long epoch, string token, string player, long ticket) =>
            new Writer().AddUint(version).AddBytes(stream).AddUint(epoch).AddText(token).AddText(player).AddUint(ticket).ToFrame(0x01);

        public static byte[] EncodeToken(string token) => new Writer().AddText(token).ToFrame(0x02);

        public static byte[] EncodePong(long pingId, long clientMillis) =>
            new Writer().AddUint(pingId).AddUint(clientMillis).ToFrame(0x03);

        public static byte[] EncodeRequest(long id, Operation operation, string actor, string method, byte[] body) =>
            new Writer().AddUint(id).AddByte((byte)operation).AddText(actor).AddText(method).AddRest(body).ToFrame(0x04);

        public static byte[] EncodeWatch(long channel, string actor, ulong fencingToken, long sequence) =>
            new Writer().AddUint(channel).AddText(actor).AddLong(fencingToken).AddUint(sequence).ToFrame(0x05);

        public static byte[] EncodeBegin(long channel, string actor, byte[] session, long firstUnconfirmed, long firstUnsent) =>
            new Writer().AddUint(channel).AddText(actor).AddBytes(session).AddUint(firstUnconfirmed).AddUint(firstUnsent)
                .ToFrame(0x06);

        public static byte[] EncodeInput(
            long channel, long sequence, long confirmedDistance, bool isReplyExpected, long? expiryMillis, string method, byte[] body)
        {
            int flags = (isReplyExpected ? ReplyFlag : 0) | (expiryMillis.HasValue ? ExpiryFlag : 0);
            Writer writer = new Writer().AddUint(channel).AddUint(sequence).AddUint(confirmedDistance).AddByte((byte)flags);
            if (expiryMillis.HasValue)
            {
                writer.AddUint(expiryMillis.Value);
            }
            return writer.AddText(method).AddRest(body).ToFrame(0x07);
        }

        public static byte[] EncodeSubscribe(long channel, string actor, byte start, byte[] cursor) =>
            new Writer().AddUint(channel).AddText(actor).AddByte(start).AddBytes(cursor).ToFrame(0x0A);

        public static byte[] EncodeClose(long channel) => new Writer().AddUint(channel).ToFrame(0x08);

        public static byte[] EncodeLeave() => new Writer().ToFrame(0x09);

        private sealed class Writer
        {
            private readonly ArrayBufferWriter<byte> _buffer = new ArrayBufferWriter<byte>(64);

            public Writer AddByte(byte value)
            {
                _buffer.GetSpan(1)[0] = value;
                _buffer.Advance(1);
                return this;
            }

            public Writer AddUint(long value)
            {
                for (; value >= 0x80; value >>= 7)
                {
                    AddByte((byte)(0x80 | (value & 0x7F)));
                }
                return AddByte((byte)value);
            }

            public Writer AddLong(ulong value)
            {
                BinaryPrimitives.WriteUInt64LittleEndian(_buffer.GetSpan(sizeof(ulong)), value);
                _buffer.Advance(sizeof(ulong));
                return this;
            }

            public Writer AddRest(ReadOnlySpan<byte> bytes)
            {
                _buffer.Write(bytes);
                return this;
            }

            public Writer AddBytes(ReadOnlySpan<byte> bytes) => AddUint(bytes.Length).AddRest(bytes);

            public Writer AddText(string text) => AddBytes(Encoding.UTF8.GetBytes(text));

            public byte[] ToFrame(byte type) => new Writer().AddByte(type).AddBytes(_buffer.WrittenSpan)._buffer.WrittenSpan.ToArray();
        }
    }
}
