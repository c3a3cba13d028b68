/** A JSON number that keeps all its digits, such as a `BigDecimal` of the server. */
export declare class Decimal {
    /** @readonly */
    readonly text: string;
    /** @param {string} text A JSON number, such as `"1234567890123456.78"`. */
    constructor(text: string);
    toString(): string;
    toJSON(): string;
}
/** @param {string} text */
export declare function parseJson(text: string): any;
/**
 * @param {unknown} message
 * @throws {RangeError} If `message` has NaN or an infinity, which `JSON.stringify` writes as null.
 */
export declare function stringifyJson(message: unknown): string;
