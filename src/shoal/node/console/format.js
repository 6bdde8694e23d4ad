// Numbers and times, for people. Every time is UTC.

const NUMBERS = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const SHARES = new Intl.NumberFormat("en-US", { style: "percent", maximumSignificantDigits: 2 });

export const count = NUMBERS.format;

export const percent = (share) => (share > 0 && share < 1e-5 ? "<0.001%" : SHARES.format(share));

export const counted = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

export const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);

export const iso = (epoch) => new Date(epoch * 1000).toISOString().slice(0, 19);

/** The epoch of a field's date and time. */
export function typedTime(text) {
  const epoch = Date.parse(`${text}Z`) / 1000;
  if (!(epoch >= 0)) throw new Error("Give each time with a year of four digits, from 1970 on.");
  return epoch;
}

export const clock = (epoch) => iso(epoch).slice(11);

export const moment = (epoch) => iso(epoch).replace("T", " ");

export function span({ from, to }) {
  const sameDay = iso(from).slice(0, 10) === iso(to).slice(0, 10);
  return `${moment(from)} to ${sameDay ? clock(to) : moment(to)}`;
}

export function duration(seconds) {
  if (seconds < 120) return `${count(Math.max(seconds, 0))} s`;
  if (seconds < 7200) return `${count(seconds / 60)} min`;
  return seconds < 172800 ? `${count(seconds / 3600)} h` : `${count(seconds / 86400)} days`;
}
