#nullable enable
using System;
using System.Text;
using Kinetra.Protocol;

namespace Kinetra.Core
{
    /// <summary>Converts the gateway's statuses, and makes the refusals that need no gateway.</summary>
    internal static class Outcomes
    {
        public const byte SessionEndedStatus = 3;

        /// <summary>Keeps a frame's names within the 16 KiB by which a message may exceed its body.</summary>
        private const int MaxNameLength = 2_000;

        public static Outcome CreateUnknown(string message) => new Outcome(Status.Unknown, message);

        public static Outcome ToRefusal(byte status, string message)
        {
            bool isKnown = status >= (int)Status.Unavailable && status <= (int)Status.Superseded;
            return new Outcome(isKnown ? (Status)status : Status.Other, message);
        }

        /// <summary>Converts the status and the body of a RESULT or an OUTCOME.</summary>
        public static Outcome ToOutcome(byte status, ReadOnlyMemory<byte> bytes, ulong fencingToken)
        {
            var body = new Body(bytes);
            return (Status)status switch
            {
                Status.Ok => new Outcome(Status.Ok, "", body, fencingToken),
                Status.OkWithoutReply => new Outcome(Status.OkWithoutReply, "", default, fencingToken),
                < Status.Unavailable => CreateUnknown(body.ToString()),
                _ => ToRefusal(status, body.ToString()),
            };
        }

        /// <summary>Refuses a name for which a gateway would end the connection, or which UTF-8 would turn into another.</summary>
        public static Outcome? CheckName(string name)
        {
            try
            {
                _ = Utf8.Strict.GetByteCount(name);
            }
            catch (EncoderFallbackException)
            {
                return new Outcome(Status.Malformed, "a name has an unpaired surrogate");
            }
            return name.Length > MaxNameLength ? new Outcome(Status.Malformed, $"a name exceeds {MaxNameLength} characters") : null;
        }

        public static Outcome? CheckBodySize(byte[] body, long maxSize) =>
            body.Length > maxSize ? new Outcome(Status.TooLarge, $"the body has {body.Length} bytes, and the limit is {maxSize}") : null;
    }
}
