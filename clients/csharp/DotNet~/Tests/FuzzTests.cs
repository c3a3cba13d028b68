#nullable enable
using System;
using System.Collections.Generic;
using System.Globalization;
using System.Linq;
using System.Net;
using Kinetra.Protocol;
using static Kinetra.Tests.FrameTests;
using static Kinetra.Tests.Program;

namespace Kinetra.Tests
{
    /// <summary>Mutates the cases of frames.json. FUZZ_SEED and FUZZ_COUNT change the run.</summary>
    internal static class FuzzTests
    {
        private static readonly int Seed = ReadSetting("FUZZ_SEED", 1);
        private static readonly int Count = ReadSetting("FUZZ_COUNT", 20_000);
        private static readonly byte[] EdgeBytes = { 0, 1, 2, 0x0F, 0x7F, 0x80, 0xF0, 0xFF };

        public static void DecodesOrRefusesMutatedFrames()
        {
            List<byte[]> messages = ListMessages();
            RunMutations(random => GatewayFrame.DecodeAll(Mutate(ChooseItem(messages, random), random)));
        }

        public static void AppliesOrRefusesMutatedDeltas()
        {
            var deltas = ListCases("delta_valid").Select(c => (Base: GetBytes(c, "base"), Edits: GetBytes(c, "edits"))).ToList();
            RunMutations(random =>
            {
                (byte[] baseBody, byte[] edits) = ChooseItem(deltas, random);
                AssertEqual(true, Delta.Apply(baseBody, Mutate(edits, random), maxSize: 128).Length <= 128, "the result is within maxSize");
            });
        }

        public static void EndsEachMessageOnceWhateverTheGatewaySends()
        {
            List<byte[]> messages = ListMessages();
            var random = new Random(Seed);
            for (int round = 0; round < Count / 100; round++)
            {
                int[] outcomeCounts = new int[200];
                using (var fixture = new Fixture())
                {
                    fixture.Client.Watch("match/a", _ => { });
                    for (int step = 0; step < 100; step++)
                    {
                        int index = 2 * step;
                        fixture.Client.SendInput("match/a", "move", default, _ => outcomeCounts[index]++);
                        fixture.Client.Call("match/a", "show", default, _ => outcomeCounts[index + 1]++);
                        if (step == 0)
                        {
                            // It gets the channel number of the cases, after the watch and the inputs.
                            fixture.Client.Subscribe("chat/a", _ => { });
                        }
                        byte[] message = ChooseItem(messages, random);
                        fixture.Socket.AddMessage(random.Next(2) == 0 ? message : Mutate(message, random));
                        fixture.NowMillis += 50;
                        fixture.Client.Pump();
                    }
                }
                AssertEqual(true, outcomeCounts.All(count => count == 1), $"one outcome each in round={round} of seed={Seed}");
            }
        }

        private static int ReadSetting(string name, int defaultValue) =>
            Environment.GetEnvironmentVariable(name) is string text ? int.Parse(text, CultureInfo.InvariantCulture) : defaultValue;

        private static List<byte[]> ListMessages() => ListCases("gateway_valid").Select(c => GetBytes(c, "hex")).ToList();

        private static T ChooseItem<T>(IReadOnlyList<T> items, Random random) => items[random.Next(items.Count)];

        /// <summary>Any exception but a refusal fails the test, and so does a run that never reaches one of the two results.</summary>
        private static void RunMutations(Action<Random> decode)
        {
            var random = new Random(Seed);
            int refusedCount = 0;
            for (int index = 0; index < Count; index++)
            {
                try
                {
                    decode(random);
                }
                catch (ProtocolViolationException)
                {
                    refusedCount++;
                }
            }
            AssertEqual(true, refusedCount > Count / 20 && refusedCount < Count - (Count / 20), $"refusedCount={refusedCount} of {Count} is mixed");
        }

        private static byte[] Mutate(byte[] original, Random random)
        {
            var bytes = new List<byte>(original);
            for (int count = 1 + random.Next(3); count > 0; count--)
            {
                int index = random.Next(bytes.Count + 1);
                byte value = random.Next(2) == 0 ? ChooseItem(EdgeBytes, random) : (byte)random.Next(256);
                bytes.RemoveRange(index, Math.Min(random.Next(3), bytes.Count - index));
                bytes.InsertRange(index, Enumerable.Repeat(value, random.Next(10) == 0 ? 8 : random.Next(2)));
            }
            return bytes.ToArray();
        }
    }
}
