#nullable enable
using System;
using System.Collections.Generic;

namespace Kinetra.Core
{
    /// <summary>Holds the game's callbacks until the core is between two events, so that they may call it.</summary>
    internal sealed class CallbackQueue
    {
        private readonly Queue<Action> _callbacks = new Queue<Action>();

        /// <summary>Returns an action that queues <paramref name="callback"/>, which runs if it is then still active.</summary>
        public Action<T> Defer<T>(Action<T> callback, Func<bool>? isActive = null) =>
            argument => _callbacks.Enqueue(() =>
            {
                if (isActive?.Invoke() ?? true)
                {
                    callback(argument);
                }
            });

        /// <summary>Leaves newly queued callbacks for the next call, so that one which sends again cannot loop.</summary>
        public void RunQueued()
        {
            for (int count = _callbacks.Count; count > 0 && _callbacks.Count > 0; count--)
            {
                _callbacks.Dequeue()();
            }
        }
    }
}
