#nullable enable
using System;
using System.Text;

namespace Kinetra
{
    /// <summary>
    /// The bytes of a message, a reply or an update. The route decides whether they are JSON or the
    /// game's own format. A string converts to its UTF-8, and the default is the empty body.
    /// </summary>
    public readonly struct Body
    {
        /// <summary>Wraps <paramref name="bytes"/>, which the client copies when it sends them.</summary>
        public Body(ReadOnlyMemory<byte> bytes) => Bytes = bytes;

        /// <summary>The bytes. Those of a reply or an update stay valid after its callback.</summary>
        public ReadOnlyMemory<byte> Bytes { get; }

        /// <summary>Encodes <paramref name="text"/> as UTF-8.</summary>
        /// <exception cref="ArgumentException">The text has an unpaired surrogate.</exception>
        public static implicit operator Body(string text) => new Body(Protocol.Utf8.Strict.GetBytes(text));

        /// <summary>Wraps <paramref name="bytes"/>.</summary>
        public static implicit operator Body(byte[] bytes) => new Body(bytes);

        /// <summary>Decodes the bytes as UTF-8, for a JSON parser.</summary>
        public override string ToString() => Encoding.UTF8.GetString(Bytes.Span);
    }
}
