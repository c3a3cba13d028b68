#nullable enable
using System;
using System.Collections.Generic;
using static Kinetra.Tests.Program;

namespace Kinetra.Tests
{
    /// <summary>What only this client has. The conformance suite tests the protocol's rules.</summary>
    internal static class PumpTests
    {
        /// <summary>STATE with the sequence 7 and DELTA with the step 2, on channel 1.</summary>
        private static readonly byte[] TwoUpdates = Convert.FromHexString("451101efcdab8967452301077b2278223a317d46050102051032");

        public static void RunsACallbackThatSendsAgainOncePerPump()
        {
            using var fixture = new Fixture();
            int callbackCount = 0;
            void SendOversized() => fixture.Client.Call("match/a", "move", new byte[70_000], _ =>
            {
                callbackCount++;
                SendOversized();
            });
            SendOversized();
            AssertEqual(0, callbackCount, "callbacks before Pump");
            fixture.Client.Pump();
            AssertEqual(1, callbackCount, "callbacks after Pump");
        }

        public static void CountsASuspensionInALifetimeAndSendsNoTimeOfTheWallClock()
        {
            using var fixture = new Fixture();
            Status? waitingStatus = null;
            TimeSpan lifetime = TimeSpan.FromMilliseconds(100);
            fixture.Client.SendInput("match/a", "m", lifetime: lifetime);
            fixture.Client.SendInput("match/b", "m", lifetime: lifetime, onOutcome: outcome => waitingStatus = outcome.Status);

            fixture.WallLeadMillis += 20_000;
            fixture.Client.SendInput("match/a", "m", lifetime: lifetime);
            fixture.Socket.SentMessages.Clear();
            fixture.Socket.AddMessage(Convert.FromHexString("430107" + "4803010101")); // PING and SESSION
            fixture.Client.Pump();

            // PONG at 0 ms, and two INPUTs that expire at 0 and at 100 ms.
            AssertEqual("03020700 07070101000200016D 07070102010264016D", string.Join(" ", fixture.Socket.SentMessages), "frames");
            AssertEqual(Status.Expired, waitingStatus, "the status of the waiting input");
        }

        public static void ContinuesAfterACallbackThrows()
        {
            using var fixture = new Fixture();
            var bodies = new List<string>();
            fixture.Client.Watch("match/a", update =>
            {
                bodies.Add(update.Body.ToString());
                throw new FormatException();
            });
            fixture.Socket.AddMessage(TwoUpdates);
            AssertThrows<FormatException>(fixture.Client.Pump, "the first update");
            AssertThrows<FormatException>(fixture.Client.Pump, "the second update");
            AssertEqual("{\"x\":1} {\"x\":2}", string.Join(" ", bodies), "bodies");
        }

        public static void DeliversNoQueuedUpdateAfterDispose()
        {
            foreach (bool disposesClient in new[] { false, true })
            {
                using var fixture = new Fixture();
                int callbackCount = 0;
                IDisposable? watch = null;
                watch = fixture.Client.Watch("match/a", _ =>
                {
                    callbackCount++;
                    (disposesClient ? fixture.Client : watch)?.Dispose();
                }, onRefused: _ => callbackCount++);
                fixture.Socket.AddMessage(TwoUpdates);
                fixture.Client.Pump();
                AssertEqual(1, callbackCount, $"callbacks with disposesClient={disposesClient}");
            }
        }

        public static void BlamesNoGatewayForAPauseOfTheGame()
        {
            using var fixture = new Fixture();
            Outcome? outcome = null;
            fixture.Client.Call("match/a", "show", default, result => outcome = result);
            fixture.Socket.AddMessage(Convert.FromHexString("440e0100efcdab896745230122686922"));
            foreach (int pauseMillis in new[] { 20_000, 20_000, 1_000, 1_000 })
            {
                fixture.NowMillis += pauseMillis;
                fixture.Client.Pump();
            }
            AssertEqual("Ok: \"hi\"", $"{outcome}", "the result that arrived during the pause");
            AssertEqual(true, fixture.Client.IsConnected, "IsConnected after the pause");
            fixture.NowMillis++;
            fixture.Client.Pump();
            AssertEqual(false, fixture.Client.IsConnected, "IsConnected after three silent seconds");
            AssertEqual("ws://gateway.test/v2/websocket: the gateway is silent", fixture.Client.LastSocketError, "LastSocketError");
        }

        public static void RefusesInvalidOptionsAndNames()
        {
            foreach (string url in new[] { "", "localhost:7402", "ftp://a", "http://a b" })
            {
                AssertThrows<ArgumentException>(() => _ = new KinetraClient(new ClientOptions(url)), url);
            }
            AssertThrows<ArgumentException>(() => _ = new KinetraClient(new ClientOptions()), "no URL");
            using var fixture = new Fixture();
            var statuses = new List<Status>();
            fixture.Client.Refused += refusal => statuses.Add(refusal.Status);
            fixture.Client.Tell("match/\ud800", "move");
            fixture.Client.SendInput("match/\ud800", "move");
            fixture.Client.Watch("match/\ud800", _ => { });
            fixture.Client.Pump();
            AssertEqual("Malformed Malformed Malformed", string.Join(" ", statuses), "statuses");
        }
    }
}
