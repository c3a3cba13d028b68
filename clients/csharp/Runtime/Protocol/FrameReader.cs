#nullable enable
using System;
using System.Buffers.Binary;
using System.Net;
using System.Runtime.InteropServices;
using System.Text;

namespace Kinetra.Protocol
{
    /// <summary>
    /// Reads fields, and checks each length against the remaining bytes. Invalid bytes cause a
    /// <see cref="ProtocolViolationException"/>.
    /// </summary>
    internal sealed class FrameReader
    {
        private const long MaxUint = (1L << 53) - 1;
        private const int MaxUintShift = 49;

        private ReadOnlyMemory<byte> _remaining;

        public FrameReader(ReadOnlyMemory<byte> bytes) => _remaining = bytes;

        public bool HasBytes => !_remaining.IsEmpty;

        // Mono 6.8 has ReadOnlySpan's indexer with another signature than .NET Standard.
        public byte ReadByte() => MemoryMarshal.Read<byte>(ReadSlice(1).Span);

        public long ReadUint()
        {
            long value = 0;
            for (int shift = 0; shift <= MaxUintShift; shift += 7)
            {
                byte next = ReadByte();
                value |= (long)(next & 0x7F) << shift;
                if (next < 0x80)
                {
                    if ((next > 0 || shift == 0) && value <= MaxUint)
                    {
                        return value;
                    }
                    break;
                }
            }
            throw new ProtocolViolationException("a uint must be below 2^53 and in its shortest form");
        }

        public ulong ReadLong() => BinaryPrimitives.ReadUInt64LittleEndian(ReadSlice(sizeof(ulong)).Span);

        public ReadOnlyMemory<byte> ReadSlice(long size)
        {
            if (size > _remaining.Length)
            {
                throw new ProtocolViolationException($"size={size} exceeds the remaining {_remaining.Length} bytes");
            }
            ReadOnlyMemory<byte> slice = _remaining.Slice(0, (int)size);
            _remaining = _remaining.Slice((int)size);
            return slice;
        }

        public ReadOnlyMemory<byte> ReadBytes() => ReadSlice(ReadUint());

        public ReadOnlyMemory<byte> ReadRest() => ReadSlice(_remaining.Length);

        public string ReadText()
        {
            ReadOnlyMemory<byte> bytes = ReadBytes();
            try
            {
                return Utf8.Strict.GetString(bytes.Span);
            }
            catch (DecoderFallbackException)
            {
                throw new ProtocolViolationException($"a text of size={bytes.Length} is not UTF-8");
            }
        }
    }
}
