#nullable enable
using System;
using System.Collections.Generic;
using System.Globalization;
using System.Linq;
using System.Net;
using System.Reflection;
using System.Text.Json;
using Kinetra.Protocol;
using static Kinetra.Tests.Program;

namespace Kinetra.Tests
{
    /// <summary>Runs frames.json, whose fields have the names of the properties and parameters.</summary>
    internal static class FrameTests
    {
        public static void DecodesValidFrames()
        {
            foreach (JsonElement testCase in ListCases("gateway_valid"))
            {
                List<GatewayFrame> frames = GatewayFrame.DecodeAll(GetBytes(testCase, "hex"));
                JsonElement expectedFrames = testCase.GetProperty("frames");
                AssertEqual(expectedFrames.GetArrayLength(), frames.Count, GetName(testCase));
                foreach ((JsonElement expected, GatewayFrame frame) in expectedFrames.EnumerateArray().Zip(frames))
                {
                    foreach (JsonProperty field in expected.EnumerateObject())
                    {
                        string actual = FormatField(frame, field.Name);
                        string text = field.Value.ValueKind == JsonValueKind.Array ? string.Join(",", field.Value.EnumerateArray()) : $"{field.Value}";
                        AssertEqual(text, actual, $"{GetName(testCase)}: {field.Name}");
                    }
                }
            }
        }

        public static void EncodesValidFrames()
        {
            foreach (JsonElement testCase in ListCases("client_valid").Where(c => !c.TryGetProperty("is_decode_only", out _)))
            {
                byte[] message = testCase.GetProperty("frames").EnumerateArray().SelectMany(EncodeFrame).ToArray();
                AssertEqual(FormatHex(GetBytes(testCase, "hex")), FormatHex(message), GetName(testCase));
            }
        }

        public static void RefusesInvalidFrames()
        {
            foreach (JsonElement testCase in ListCases("gateway_invalid"))
            {
                AssertThrows<ProtocolViolationException>(() => GatewayFrame.DecodeAll(GetBytes(testCase, "hex")), GetName(testCase));
            }
        }

        public static void AppliesValidDeltas()
        {
            foreach (JsonElement testCase in ListCases("delta_valid"))
            {
                byte[] result = Delta.Apply(GetBytes(testCase, "base"), GetBytes(testCase, "edits"));
                AssertEqual(FormatHex(GetBytes(testCase, "result")), FormatHex(result), GetName(testCase));
            }
        }

        public static void RefusesInvalidDeltas()
        {
            foreach (JsonElement testCase in ListCases("delta_invalid"))
            {
                AssertThrows<ProtocolViolationException>(() => Delta.Apply(GetBytes(testCase, "base"), GetBytes(testCase, "edits")), GetName(testCase));
            }
        }

        public static void RefusesAnOversizedBodyBeforeItAllocates()
        {
            byte[] baseBody = new byte[1 << 20];
            // Each edit copies the base and shifts back to its start.
            byte[] edits = Convert.FromHexString(string.Concat(Enumerable.Repeat("8080400ff0ff7f", 4_000)));
            AssertEqual(2 << 20, Delta.Apply(baseBody, edits.AsMemory(0, 7)).Length, "the size after one edit");
            long initialSize = GC.GetAllocatedBytesForCurrentThread();
            AssertThrows<ProtocolViolationException>(() => Delta.Apply(baseBody, edits), "a result of 4 GB");
            AssertEqual(true, GC.GetAllocatedBytesForCurrentThread() - initialSize < baseBody.Length, "allocates less than the base");
            var parts = new Parts();
            AssertThrows<ProtocolViolationException>(() => Enumerable.Range(0, 65).ToList().ForEach(_ => parts.Add(baseBody)), "65 MiB of parts");
        }

        internal static List<JsonElement> ListCases(string group)
        {
            List<JsonElement> cases = Cases.GetProperty(group).EnumerateArray().ToList();
            AssertEqual(true, cases.Count > 0, $"{group} has cases");
            return cases;
        }

        internal static byte[] GetBytes(JsonElement element, string name) => Convert.FromHexString($"{element.GetProperty(name)}");

        private static string GetName(JsonElement testCase) => $"{testCase.GetProperty("name")}";

        private static string FormatHex(ReadOnlyMemory<byte> bytes) => Convert.ToHexString(bytes.Span).ToLowerInvariant();

        private static bool IsSameName(string? codeName, string jsonName) =>
            string.Equals(codeName, jsonName.Replace("_", ""), StringComparison.OrdinalIgnoreCase);

        private static string FormatField(GatewayFrame frame, string name) =>
            name == "type"
                ? frame.GetType().Name.Replace("Frame", "").ToUpperInvariant()
                : frame.GetType().GetProperties().Single(property => IsSameName(property.Name, name)).GetValue(frame) switch
                {
                    ReadOnlyMemory<byte> bytes => FormatHex(bytes),
                    List<string> texts => string.Join(",", texts),
                    var value => FormattableString.Invariant($"{value}"),
                };

        private static byte[] EncodeFrame(JsonElement frame)
        {
            MethodInfo encode = typeof(ClientFrames).GetMethods().Single(method => IsSameName(method.Name, $"Encode{frame.GetProperty("type")}"));
            object? GetArgument(ParameterInfo parameter)
            {
                string text = $"{frame.EnumerateObject().Single(field => IsSameName(parameter.Name, field.Name)).Value}";
                Type type = Nullable.GetUnderlyingType(parameter.ParameterType) ?? parameter.ParameterType;
                return type == typeof(byte[]) ? Convert.FromHexString(text)
                    : type.IsEnum ? Enum.Parse(type, text)
                    : text == "-1" ? null
                    : Convert.ChangeType(text, type, CultureInfo.InvariantCulture);
            }
            return (byte[])encode.Invoke(null, encode.GetParameters().Select(GetArgument).ToArray())!;
        }
    }
}
