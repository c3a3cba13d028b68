#nullable enable
using System;
using System.Collections.Generic;
using System.Threading.Tasks;

namespace Kinetra.Tests
{
    /// <summary>A socket whose gateway accepts the client at once, and then sends what the test adds.</summary>
    internal sealed class FakeSocket : ISocket
    {
        /// <summary>WELCOME with a ping interval of a second and the default limits, and PING.</summary>
        private const string Greeting = "410f0000e8078080048002800880801000430100";

        private readonly Queue<(SocketEvent, Body)> _events = new Queue<(SocketEvent, Body)>();

        public FakeSocket()
        {
            _events.Enqueue((SocketEvent.Opened, default));
            AddMessage(Convert.FromHexString(Greeting));
        }

        /// <summary>The client's messages, in hexadecimal.</summary>
        public List<string> SentMessages { get; } = new List<string>();

        public void AddMessage(byte[] message) => _events.Enqueue((SocketEvent.Message, message));

        public SocketEvent Receive(out Body body)
        {
            _events.TryDequeue(out (SocketEvent Type, Body Body) next);
            body = next.Body;
            return next.Type;
        }

        public void Send(byte[] message) => SentMessages.Add(Convert.ToHexString(message));

        public Task CloseAsync(TimeSpan linger) => Task.CompletedTask;
    }

    /// <summary>A connected client with fake sockets and a clock that the test advances.</summary>
    internal sealed class Fixture : IDisposable
    {
        public Fixture()
        {
            Client = new KinetraClient(new ClientOptions("http://gateway.test")
            {
                OpenSocket = _ => Socket = new FakeSocket(),
                GetMillis = () => NowMillis,
                GetWallMillis = () => NowMillis + WallLeadMillis,
            });
            Client.Pump();
            Client.Pump();
            Program.AssertEqual(true, Client.IsConnected, "IsConnected");
        }

        public KinetraClient Client { get; }
        public FakeSocket Socket { get; private set; } = new FakeSocket();
        public long NowMillis { get; set; }
        public long WallLeadMillis { get; set; }

        public void Dispose() => Client.Dispose();
    }
}
