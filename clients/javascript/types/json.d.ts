/** @param {string} text */
export declare function parseJson(text: string): any;
/** @param {object} message */
export declare function stringifyJson(message: object): string;
