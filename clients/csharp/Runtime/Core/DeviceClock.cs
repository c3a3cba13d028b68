#nullable enable
using System;

namespace Kinetra.Core
{
    /// <summary>
    /// A clock that also counts the device's suspensions, during which a monotonic one may stop. It takes each
    /// forward step of the wall clock for one.
    /// </summary>
    internal sealed class DeviceClock
    {
        /// <summary>Well above the resolution of a wall clock.</summary>
        private const long MinSuspensionMillis = 250;

        private readonly Func<long> _getMonotonicMillis;
        private readonly Func<long> _getWallMillis;
        private long _suspendedMillis;

        /// <summary>An upper bound on the wall clock's lead over the monotonic one, at the last reading.</summary>
        private long? _lastLeadMillis;

        public DeviceClock(ClientOptions options) => (_getMonotonicMillis, _getWallMillis) = (options.GetMillis, options.GetWallMillis);

        public long GetMillis() => GetSuspendedMillis() + _getMonotonicMillis();

        /// <summary>
        /// Returns the part of <see cref="GetMillis"/> that was inferred from the wall clock. The times in frames
        /// omit it, so that a false step can only expire inputs early.
        /// </summary>
        public long GetSuspendedMillis()
        {
            long beforeMillis = _getMonotonicMillis();
            long wallMillis = _getWallMillis();
            long stepMillis = (wallMillis - _getMonotonicMillis() - _lastLeadMillis) ?? 0;
            _lastLeadMillis = wallMillis - beforeMillis;
            if (stepMillis >= MinSuspensionMillis)
            {
                _suspendedMillis += stepMillis;
            }
            return _suspendedMillis;
        }
    }
}
