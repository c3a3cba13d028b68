// Lets the conformance suite command this client; clients/conformance/README.md specifies the lines.
using System;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.Globalization;
using System.Text;
using System.Text.RegularExpressions;
using System.Threading;
using System.Threading.Tasks;
using Kinetra;

var tokenSource = new TaskCompletionSource<string>();
var handlesByActor = new Dictionary<string, IDisposable>();
using var client = new KinetraClient(new ClientOptions(args[0].Split(','))
{
    DiscoversGateways = args[1] == "true",
    RequestTimeout = ParseMillis(args[2]),
    OpenSocket = url => new ClientWebSocketAdapter(url, Environment.GetEnvironmentVariable("PINNED_SUBJECT") is string subject
        ? options =>
        {
            options.SetRequestHeader("Pinned-Subject", subject);
            options.RemoteCertificateValidationCallback = (_, certificate, _, _) => certificate?.Subject == subject;
        }
    : null),
    FetchToken = () =>
    {
        Console.WriteLine("token");
        return (tokenSource = new TaskCompletionSource<string>()).Task;
    },
});
client.ConnectionChanged += isConnected => Console.WriteLine(isConnected ? "connected" : "disconnected");
client.Refused += refusal => Console.WriteLine($"refused {FormatStatus(refusal)}");

using var lines = new BlockingCollection<string>();
new Thread(() =>
{
    while (Console.ReadLine() is string line)
    {
        lines.Add(line);
    }
    lines.CompleteAdding();
}).Start();
while (!lines.IsCompleted)
{
    if (lines.TryTake(out string line, millisecondsTimeout: 5))
    {
        RunCommand(line.Split(' '));
    }
    client.Pump();
}
await client.CloseAsync();

void RunCommand(string[] words)
{
    void Report(Outcome outcome)
    {
        Body body = outcome.IsOk ? outcome.Reply : Encoding.UTF8.GetBytes(outcome.Message);
        Console.WriteLine($"outcome {words[1]} {FormatStatus(outcome)} {outcome.FencingToken} {FormatBody(body)}");
    }
    void Answer(bool value) => Console.WriteLine($"answer {words[1]} {(value ? "true" : "false")}");

    switch (words[0])
    {
        case "token" when words[1] == "-":
            tokenSource.TrySetException(new InvalidOperationException("no token"));
            break;
        case "token":
            tokenSource.TrySetResult(words[1]);
            break;
        case "call":
            client.Call(words[2], words[3], Convert.FromBase64String(words[4]), Report);
            break;
        case "tell":
            Answer(client.Tell(words[2], words[3], Convert.FromBase64String(words[4])));
            break;
        case "input":
            TimeSpan? lifetime = words[5] == "-" ? null : ParseMillis(words[5]);
            client.SendInput(words[2], words[3], Convert.FromBase64String(words[4]), Report, lifetime, words[6] == "true");
            break;
        case "create":
            client.Create(words[2], Report);
            break;
        case "lookup":
            client.Lookup(words[2], Report);
            break;
        case "move":
            client.MoveNear(words[2], Answer);
            break;
        case "watch":
            handlesByActor[words[1]] = client.Watch(
                words[1],
                update => Console.WriteLine($"update {words[1]} {update.FencingToken} {update.Sequence} {FormatBody(update.Body)}"),
                () => Console.WriteLine($"detached {words[1]}"),
                refusal => Console.WriteLine($"ended {words[1]} {FormatStatus(refusal)}"));
            break;
        case "subscribe":
            handlesByActor[words[1]] = client.Subscribe(
                words[1],
                next => Console.WriteLine($"event {words[1]} {next.Cursor} {FormatBody(next.Body)}"),
                position => Console.WriteLine($"position {words[1]} {position.Cursor} {(position.IsGap ? "true" : "false")}"),
                refusal => Console.WriteLine($"ended {words[1]} {FormatStatus(refusal)}"),
                words[2] is "next" or "oldest" ? "" : words[2],
                fromOldest: words[2] == "oldest");
            break;
        case "cancel" or "unsubscribe":
            handlesByActor[words[1]].Dispose();
            break;
        default:
            throw new ArgumentException($"command={words[0]} is unknown", nameof(words));
    }
}

static TimeSpan ParseMillis(string text) => TimeSpan.FromMilliseconds(int.Parse(text, CultureInfo.InvariantCulture));

static string FormatBody(Body body) => Convert.ToBase64String(body.Bytes.ToArray());

static string FormatStatus(Outcome outcome) =>
    outcome.IsOk ? "ok" : Regex.Replace(outcome.Status.ToString(), "(?<=.)[A-Z]", "_$0").ToLowerInvariant();
