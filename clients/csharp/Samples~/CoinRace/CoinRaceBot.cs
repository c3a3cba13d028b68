#nullable enable
using System;
using System.Globalization;
using System.Text.RegularExpressions;

namespace Kinetra.Samples
{
    /// <summary>Plays the example game of examples/match-backend: it steers towards the coin.</summary>
    public sealed class CoinRaceBot
    {
        /// <summary>A player moves 9 units in a tick, and takes a coin within 22.</summary>
        private const int DeadZone = 12;

        private readonly KinetraClient _client;
        private readonly string _actor;

        /// <summary>Joins the match <paramref name="matchName"/>, because watching it takes a seat.</summary>
        public CoinRaceBot(KinetraClient client, string matchName)
        {
            _client = client;
            _actor = $"match/{matchName}";
            client.Watch(_actor, HandleUpdate);
        }

        /// <summary>The bot's coins in the current game.</summary>
        public int Score { get; private set; }

        private void HandleUpdate(ActorUpdate update)
        {
            // A real game parses the JSON with its engine's library.
            string frame = update.Body.ToString();
            Match you = Regex.Match(frame, "\"you\":\\{.*");
            if (!you.Success)
            {
                return;
            }
            Score = ReadNumber(you.Value, "score");
            int x = ChooseDirection(ReadNumber(frame, "coinX") - ReadNumber(you.Value, "x"));
            int y = ChooseDirection(ReadNumber(frame, "coinY") - ReadNumber(you.Value, "y"));
            if (x != ReadNumber(you.Value, "directionX") || y != ReadNumber(you.Value, "directionY"))
            {
                // A direction that arrives late does harm, so it expires.
                string body = FormattableString.Invariant($"{{\"x\":{x},\"y\":{y}}}");
                _client.SendInput(_actor, "steer", body, lifetime: TimeSpan.FromSeconds(1));
            }
        }

        private static int ChooseDirection(int distance) => Math.Abs(distance) < DeadZone ? 0 : Math.Sign(distance);

        private static int ReadNumber(string json, string name) =>
            int.Parse(Regex.Match(json, $"\"{name}\":(-?\\d+)").Groups[1].Value, CultureInfo.InvariantCulture);
    }
}
