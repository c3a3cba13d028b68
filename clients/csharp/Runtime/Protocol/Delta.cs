#nullable enable
using System;
using System.Net;

namespace Kinetra.Protocol
{
    internal static class Delta
    {
        /// <summary>A half of an edit's token with this value continues in a uint.</summary>
        private const int ExtendedValue = 15;

        /// <summary>Returns the body that the edits make of the base. It allocates only once they are known to be valid.</summary>
        public static byte[] Apply(ReadOnlyMemory<byte> baseBody, ReadOnlyMemory<byte> edits, int maxSize = Parts.MaxBodySize)
        {
            long size = 0;
            VisitSlices(baseBody, edits, slice => size += slice.Length);
            if (size > maxSize)
            {
                throw new ProtocolViolationException($"a delta's result of size={size} exceeds maxSize={maxSize}");
            }
            byte[] result = new byte[size];
            int offset = 0;
            VisitSlices(baseBody, edits, slice =>
            {
                slice.CopyTo(result.AsMemory(offset));
                offset += slice.Length;
            });
            return result;
        }

        private static void VisitSlices(ReadOnlyMemory<byte> baseBody, ReadOnlyMemory<byte> edits, Action<ReadOnlyMemory<byte>> visit)
        {
            int position = 0;
            for (var reader = new FrameReader(edits); reader.HasBytes;)
            {
                long copySize = reader.ReadUint();
                byte token = reader.ReadByte();
                long insertSize = ExtendValue(token >> 4, reader);
                long zigzag = ExtendValue(token & 0x0F, reader);
                long nextPosition = position + copySize + insertSize + ((zigzag >> 1) ^ -(zigzag & 1));
                if (position + copySize > baseBody.Length || nextPosition < 0 || nextPosition > baseBody.Length)
                {
                    throw new ProtocolViolationException($"an edit at position={position} leaves a base of {baseBody.Length} bytes");
                }
                visit(baseBody.Slice(position, (int)copySize));
                visit(reader.ReadSlice(insertSize));
                position = (int)nextPosition;
            }
            visit(baseBody.Slice(position));
        }

        private static long ExtendValue(int value, FrameReader reader) => value == ExtendedValue ? value + reader.ReadUint() : value;
    }
}
