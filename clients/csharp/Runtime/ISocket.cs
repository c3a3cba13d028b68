#nullable enable
using System;
using System.Threading.Tasks;

namespace Kinetra
{
    /// <summary>What <see cref="ISocket.Receive"/> has found.</summary>
    public enum SocketEvent
    {
        /// <summary>Nothing has happened since the last event.</summary>
        None,

        /// <summary>The handshake has completed.</summary>
        Opened,

        /// <summary>A whole binary message has arrived.</summary>
        Message,

        /// <summary>The socket has ended, or could not be opened.</summary>
        Closed,
    }

    /// <summary>
    /// One WebSocket: all the I/O of a client. The client calls it on the thread that pumps, and no
    /// method may block or throw.
    /// </summary>
    public interface ISocket
    {
        /// <summary>Takes the next event.</summary>
        /// <param name="body">The bytes of a message, or the cause of the end as text.</param>
        SocketEvent Receive(out Body body);

        /// <summary>Queues a binary message, which the client does not change afterwards.</summary>
        void Send(byte[] message);

        /// <summary>
        /// Ends the socket once the gateway has closed it, and at the latest after <paramref name="linger"/>.
        /// Until then, queued messages are still sent. All received ones stay available to <see cref="Receive"/>.
        /// </summary>
        Task CloseAsync(TimeSpan linger);
    }
}
