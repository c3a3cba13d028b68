#nullable enable
namespace Kinetra
{
    /// <summary>How a message has ended. Each status from <see cref="Unavailable"/> on is a refusal.</summary>
    public enum Status
    {
        /// <summary>The message was handled.</summary>
        Ok = 0,

        /// <summary>The input was applied, but its reply is not available.</summary>
        OkWithoutReply = 1,

        /// <summary>The message may or may not have been handled.</summary>
        Unknown = 2,

        /// <summary>No gateway or host can take the message at the moment.</summary>
        Unavailable = 16,

        /// <summary>The actor does not exist.</summary>
        NotFound = 17,

        /// <summary>The actor exists already.</summary>
        AlreadyExists = 18,

        /// <summary>A queue, or the window of unconfirmed inputs, is full.</summary>
        Overloaded = 19,

        /// <summary>The body exceeds the gateway's limit.</summary>
        TooLarge = 20,

        /// <summary>The gateway exposes no such kind.</summary>
        UnknownKind = 21,

        /// <summary>A name or the body is invalid.</summary>
        Malformed = 22,

        /// <summary>The actor could not start.</summary>
        StartFailed = 23,

        /// <summary>The token is missing, invalid or expired.</summary>
        Unauthenticated = 24,

        /// <summary>The token or the authorization hook denies access.</summary>
        Forbidden = 25,

        /// <summary>The route has no such method.</summary>
        UnknownMethod = 26,

        /// <summary>The player has exceeded a rate or a number of connections.</summary>
        RateLimited = 27,

        /// <summary>A route's function or the gateway has failed.</summary>
        InternalError = 28,

        /// <summary>The actor is in quarantine.</summary>
        Quarantined = 29,

        /// <summary>The input's lifetime ended before it could be applied.</summary>
        Expired = 30,

        /// <summary>The actor's replicated state was lost.</summary>
        StateLost = 31,

        /// <summary>A later connection of this client has replaced this one.</summary>
        Superseded = 32,

        /// <summary>A refusal of a later release.</summary>
        Other = 255,
    }
}
