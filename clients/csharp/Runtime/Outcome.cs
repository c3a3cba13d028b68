#nullable enable
namespace Kinetra
{
    /// <summary>The end of a request or an input: handled, refused, or unknown.</summary>
    public sealed class Outcome
    {
        internal Outcome(Status status, string message, Body reply = default, ulong fencingToken = 0)
        {
            Status = status;
            Message = message;
            Reply = reply;
            FencingToken = fencingToken;
        }

        /// <summary>How the message has ended.</summary>
        public Status Status { get; }

        /// <summary>Whether the message was handled.</summary>
        public bool IsOk => Status <= Status.OkWithoutReply;

        /// <summary>Whether the message was certainly not handled, and so is safe to repeat.</summary>
        public bool IsRefused => Status >= Status.Unavailable;

        /// <summary>The actor's reply, or the empty body.</summary>
        public Body Reply { get; }

        /// <summary>The token of the activation that replied, or 0. It is 0 for every input.</summary>
        public ulong FencingToken { get; }

        /// <summary>The cause, unless <see cref="IsOk"/>.</summary>
        public string Message { get; }

        /// <inheritdoc/>
        public override string ToString() => IsOk ? $"{Status}: {Reply}" : $"{Status}: {Message}";
    }
}
