#nullable enable
using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.Threading.Tasks;

namespace Kinetra
{
    /// <summary>The settings of a <see cref="KinetraClient"/>, which copies them when it is created.</summary>
    public sealed class ClientOptions
    {
        private static readonly Stopwatch Clock = Stopwatch.StartNew();

        /// <param name="urls">The gateways, such as <c>https://game.example</c>; one is used at a time.</param>
        public ClientOptions(params string[] urls) => Urls = urls;

        /// <summary>The configured gateways.</summary>
        public IReadOnlyList<string> Urls { get; }

        /// <summary>
        /// Supplies the token. <see cref="KinetraClient.Pump"/> calls it for every connection, and again
        /// before the token expires. The task may complete on any thread.
        /// </summary>
        public Func<Task<string>> FetchToken { get; set; } = () => Task.FromResult("");

        /// <summary>The player id, for a gateway on loopback that requires no tokens.</summary>
        public string Player { get; set; } = "";

        /// <summary>Whether the client also fails over to the gateways that a gateway names.</summary>
        public bool DiscoversGateways { get; set; } = true;

        /// <summary>How long a request waits for a connection, and then for its result.</summary>
        public TimeSpan RequestTimeout { get; set; } = TimeSpan.FromSeconds(5);

        /// <summary>
        /// How long a gateway may be silent before the client tries the next one. The default is 3 s until it
        /// has answered. After that, three of its ping intervals are both the default and the minimum.
        /// </summary>
        public TimeSpan? SilenceTimeout { get; set; }

        /// <summary>Begins to open a WebSocket. Replace it on a platform without threads, such as WebGL.</summary>
        public Func<Uri, ISocket> OpenSocket { get; set; } = url => new ClientWebSocketAdapter(url);

        /// <summary>A monotonic clock in milliseconds from 0, which must also run while the game is paused.</summary>
        public Func<long> GetMillis { get; set; } = () => Clock.ElapsedMilliseconds;

        /// <summary>A wall clock in milliseconds. Its forward steps count as suspensions of the device.</summary>
        public Func<long> GetWallMillis { get; set; } = () => DateTimeOffset.UtcNow.ToUnixTimeMilliseconds();

        internal ClientOptions Copy() => (ClientOptions)MemberwiseClone();
    }
}
