#nullable enable
using System.Text;

namespace Kinetra.Protocol
{
    internal static class Utf8
    {
        /// <summary>Throws on invalid bytes and on unpaired surrogates, instead of replacing them.</summary>
        public static readonly UTF8Encoding Strict = new UTF8Encoding(false, throwOnInvalidBytes: true);
    }
}
