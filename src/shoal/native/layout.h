/* The columns of a sealed object, which splitting.c writes and joining.c reads. See docs/internals/formats.md. */
#pragma once

#include "coding.h"
#include "sightings.h"

/* A piece is what lies between two spaces of a text. A relay set is the marks of a message's sightings. */
enum { USER, NICK, ROOM, PIECE, RELAY_SET, STRING_COLUMNS };
enum { PIECE_COUNT, ID_SIZE, FORM, TIME, OFFSET, RELAY_GAP, RELAY_MARK, RELAY_LEAD, NUMBER_COLUMNS };

/* A column of strings has its letters, and two of numbers for its sizes and codes. The ids' letters come last. */
enum { NUMBER_STREAMS = 2, STRING_STREAMS = 1 + 2 * NUMBER_STREAMS };
enum { STREAMS = STRING_COLUMNS * STRING_STREAMS + NUMBER_COLUMNS * NUMBER_STREAMS + 1 };

/* Added to a row's form: its time is whole milliseconds, or all of its times are whole seconds. */
enum { TIME_IN_MS = 0x20, ALL_IN_SECONDS = 0x40 };

/* Whether the row's offsets are stored less their relays' leads. The width keeps the sums far from overflowing. */
static inline bool has_leads(uint64_t form) { return form & IN_MS && !(form & ALL_IN_SECONDS) && (form & WIDTH) <= 4; }

/* Which of the three earliest times, that the TIME column begins with, the row's time counts from. */
enum { UNITS = 3 };
static inline int unit_of(uint64_t form) { return form & ALL_IN_SECONDS ? 2 : form & TIME_IN_MS ? 1 : 0; }

static inline size_t string_header_size(size_t size) { return size < 32 ? 1 : 1 + (1 << wider(size)); }
