#nullable enable
using UnityEngine;

namespace Kinetra.Samples
{
    /// <summary>Runs a <see cref="CoinRaceBot"/> on any object of a scene.</summary>
    public sealed class CoinRaceBehaviour : MonoBehaviour
    {
        [SerializeField] private string _url = "http://127.0.0.1:7402";

        private KinetraClient? _client;

        private void OnEnable()
        {
            _client = new KinetraClient(new ClientOptions(_url) { Player = "unity" });
            _client.Refused += refusal => Debug.LogWarning(refusal);
            _ = new CoinRaceBot(_client, "lobby");
        }

        private void Update() => _client?.Pump();

        private void OnDisable() => _client?.Dispose();
    }
}
