/**
 * A clock that also counts the device's suspensions, during which `performance.now` stops. It
 * takes each forward step of the wall clock for one.
 */
export declare class DeviceClock {
    #private;
    /** Returns whole milliseconds from 0. */
    getMillis(): number;
    /** Returns the part of `getMillis` that the monotonic clock has not counted. */
    getSuspendedMillis(): number;
}
