// Plays the example game until it has three coins. Usage: Example [URL [MATCH]]
// For a gateway with tokens, set KINETRA_TOKEN.
using System;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Kinetra;
using Kinetra.Samples;

string? token = Environment.GetEnvironmentVariable("KINETRA_TOKEN");
using var client = new KinetraClient(new ClientOptions(args.ElementAtOrDefault(0) ?? "http://127.0.0.1:7402")
{
    Player = token == null ? "csharp" : "",
    FetchToken = () => Task.FromResult(token ?? ""),
});
client.ConnectionChanged += isConnected => Console.WriteLine(isConnected ? "connected" : "disconnected");
client.Refused += refusal => Console.Error.WriteLine(refusal);
var bot = new CoinRaceBot(client, args.ElementAtOrDefault(1) ?? "lobby");
string printedError = "";
while (bot.Score < 3)
{
    client.Pump();
    if (client.LastSocketError != printedError)
    {
        Console.Error.WriteLine(printedError = client.LastSocketError);
    }
    Thread.Sleep(16);
}
Console.WriteLine($"score={bot.Score}");
await client.CloseAsync();
