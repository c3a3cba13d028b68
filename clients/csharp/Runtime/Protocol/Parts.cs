#nullable enable
using System;
using System.Buffers;
using System.Net;

namespace Kinetra.Protocol
{
    /// <summary>The leading bytes of one channel's next body.</summary>
    internal sealed class Parts
    {
        /// <summary>The limit on a body from the gateway, with its parts or after its edits.</summary>
        public const int MaxBodySize = 64 * 1024 * 1024;

        private ArrayBufferWriter<byte>? _buffer;

        public void Add(ReadOnlyMemory<byte> bytes)
        {
            _buffer ??= new ArrayBufferWriter<byte>();
            if (bytes.Length > MaxBodySize - _buffer.WrittenCount)
            {
                throw new ProtocolViolationException($"a body exceeds {MaxBodySize} bytes");
            }
            _buffer.Write(bytes.Span);
        }

        /// <summary>Returns the whole body, which shares no memory with the socket's message.</summary>
        public ReadOnlyMemory<byte> TakeBody(ReadOnlyMemory<byte> lastBytes)
        {
            if (_buffer == null)
            {
                return lastBytes.ToArray();
            }
            Add(lastBytes);
            ReadOnlyMemory<byte> body = _buffer.WrittenMemory;
            Clear();
            return body;
        }

        public void Clear() => _buffer = null;
    }
}
