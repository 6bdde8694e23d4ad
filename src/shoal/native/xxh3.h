/* XXH3, 64 bits with no seed, after Yann Collet's specification: the `stable_hash` of records/record.py. */
#pragma once

#include <stddef.h>
#include <stdint.h>
#include <string.h>

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "Shoal's native modules need a little-endian machine"
#endif

#define XXH_PRIME32_1 0x9E3779B1ULL
#define XXH_PRIME32_2 0x85EBCA77ULL
#define XXH_PRIME32_3 0xC2B2AE3DULL
#define XXH_PRIME64_1 0x9E3779B185EBCA87ULL
#define XXH_PRIME64_2 0xC2B2AE3D27D4EB4FULL
#define XXH_PRIME64_3 0x165667B19E3779F9ULL
#define XXH_PRIME64_4 0x85EBCA77C2B2AE63ULL
#define XXH_PRIME64_5 0x27D4EB2F165667C5ULL
#define XXH_STRIPE 64
#define XXH_STRIPES_A_BLOCK 16

static const uint8_t XXH_SECRET[192] = {
    0xb8, 0xfe, 0x6c, 0x39, 0x23, 0xa4, 0x4b, 0xbe, 0x7c, 0x01, 0x81, 0x2c, 0xf7, 0x21, 0xad, 0x1c,
    0xde, 0xd4, 0x6d, 0xe9, 0x83, 0x90, 0x97, 0xdb, 0x72, 0x40, 0xa4, 0xa4, 0xb7, 0xb3, 0x67, 0x1f,
    0xcb, 0x79, 0xe6, 0x4e, 0xcc, 0xc0, 0xe5, 0x78, 0x82, 0x5a, 0xd0, 0x7d, 0xcc, 0xff, 0x72, 0x21,
    0xb8, 0x08, 0x46, 0x74, 0xf7, 0x43, 0x24, 0x8e, 0xe0, 0x35, 0x90, 0xe6, 0x81, 0x3a, 0x26, 0x4c,
    0x3c, 0x28, 0x52, 0xbb, 0x91, 0xc3, 0x00, 0xcb, 0x88, 0xd0, 0x65, 0x8b, 0x1b, 0x53, 0x2e, 0xa3,
    0x71, 0x64, 0x48, 0x97, 0xa2, 0x0d, 0xf9, 0x4e, 0x38, 0x19, 0xef, 0x46, 0xa9, 0xde, 0xac, 0xd8,
    0xa8, 0xfa, 0x76, 0x3f, 0xe3, 0x9c, 0x34, 0x3f, 0xf9, 0xdc, 0xbb, 0xc7, 0xc7, 0x0b, 0x4f, 0x1d,
    0x8a, 0x51, 0xe0, 0x4b, 0xcd, 0xb4, 0x59, 0x31, 0xc8, 0x9f, 0x7e, 0xc9, 0xd9, 0x78, 0x73, 0x64,
    0xea, 0xc5, 0xac, 0x83, 0x34, 0xd3, 0xeb, 0xc3, 0xc5, 0x81, 0xa0, 0xff, 0xfa, 0x13, 0x63, 0xeb,
    0x17, 0x0d, 0xdd, 0x51, 0xb7, 0xf0, 0xda, 0x49, 0xd3, 0x16, 0x55, 0x26, 0x29, 0xd4, 0x68, 0x9e,
    0x2b, 0x16, 0xbe, 0x58, 0x7d, 0x47, 0xa1, 0xfc, 0x8f, 0xf8, 0xb8, 0xd1, 0x7a, 0xd0, 0x31, 0xce,
    0x45, 0xcb, 0x3a, 0x8f, 0x95, 0x16, 0x04, 0x28, 0xaf, 0xd7, 0xfb, 0xca, 0xbb, 0x4b, 0x40, 0x7e,
};

static inline uint64_t load64(const uint8_t *at) {
    uint64_t value;
    memcpy(&value, at, sizeof value);
    return value;
}

static inline uint32_t load32(const uint8_t *at) {
    uint32_t value;
    memcpy(&value, at, sizeof value);
    return value;
}

static inline uint64_t xxh_rotated(uint64_t value, int bits) { return value << bits | value >> (64 - bits); }

static inline uint64_t xxh_folded_product(uint64_t a, uint64_t b) {
    unsigned __int128 product = (unsigned __int128)a * b;
    return (uint64_t)product ^ (uint64_t)(product >> 64);
}

static inline uint64_t xxh_avalanche(uint64_t hash) {
    hash = (hash ^ hash >> 37) * 0x165667919E3779F9ULL;
    return hash ^ hash >> 32;
}

static inline uint64_t xxh64_avalanche(uint64_t hash) {
    hash = (hash ^ hash >> 33) * XXH_PRIME64_2;
    hash = (hash ^ hash >> 29) * XXH_PRIME64_3;
    return hash ^ hash >> 32;
}

static inline uint64_t xxh_mix16(const uint8_t *data, const uint8_t *secret) {
    return xxh_folded_product(load64(data) ^ load64(secret), load64(data + 8) ^ load64(secret + 8));
}

static inline uint64_t xxh_up_to_16(const uint8_t *data, size_t size) {
    const uint8_t *secret = XXH_SECRET;
    if (size > 8) {
        uint64_t low = load64(data) ^ load64(secret + 24) ^ load64(secret + 32);
        uint64_t high = load64(data + size - 8) ^ load64(secret + 40) ^ load64(secret + 48);
        return xxh_avalanche(size + __builtin_bswap64(low) + high + xxh_folded_product(low, high));
    }
    if (size >= 4) {
        uint64_t hash =
            (load32(data + size - 4) + ((uint64_t)load32(data) << 32)) ^ load64(secret + 8) ^ load64(secret + 16);
        hash = (hash ^ xxh_rotated(hash, 49) ^ xxh_rotated(hash, 24)) * 0x9FB21C651E98DF25ULL;
        hash = (hash ^ ((hash >> 35) + size)) * 0x9FB21C651E98DF25ULL;
        return hash ^ hash >> 28;
    }
    if (size == 0) return xxh64_avalanche(load64(secret + 56) ^ load64(secret + 64));
    uint32_t packed = (uint32_t)data[0] << 16 | (uint32_t)data[size / 2] << 24 | data[size - 1] | (uint32_t)size << 8;
    return xxh64_avalanche(packed ^ load32(secret) ^ load32(secret + 4));
}

static inline uint64_t xxh_up_to_128(const uint8_t *data, size_t size) {
    uint64_t sum = size * XXH_PRIME64_1;
    for (size_t pair = 0; pair <= (size - 1) / 32; pair++) {
        sum += xxh_mix16(data + 16 * pair, XXH_SECRET + 32 * pair);
        sum += xxh_mix16(data + size - 16 * (pair + 1), XXH_SECRET + 32 * pair + 16);
    }
    return xxh_avalanche(sum);
}

static inline uint64_t xxh_up_to_240(const uint8_t *data, size_t size) {
    uint64_t sum = size * XXH_PRIME64_1;
    for (size_t at = 0; at < 128; at += 16) sum += xxh_mix16(data + at, XXH_SECRET + at);
    sum = xxh_avalanche(sum);
    for (size_t at = 128; at + 16 <= size; at += 16) sum += xxh_mix16(data + at, XXH_SECRET + at - 125);
    return xxh_avalanche(sum + xxh_mix16(data + size - 16, XXH_SECRET + 119));
}

static inline void xxh_add_stripe(uint64_t sums[8], const uint8_t *data, const uint8_t *secret) {
    for (int i = 0; i < 8; i++) {
        uint64_t value = load64(data + 8 * i), keyed = value ^ load64(secret + 8 * i);
        sums[i ^ 1] += value;
        sums[i] += (keyed & UINT32_MAX) * (keyed >> 32);
    }
}

static inline uint64_t xxh_long(const uint8_t *data, size_t size) {
    uint64_t sums[8] = {XXH_PRIME32_3, XXH_PRIME64_1, XXH_PRIME64_2, XXH_PRIME64_3,
                        XXH_PRIME64_4, XXH_PRIME32_2, XXH_PRIME64_5, XXH_PRIME32_1};
    const uint8_t *last_secret = XXH_SECRET + sizeof XXH_SECRET - XXH_STRIPE;
    for (size_t stripe = 0; stripe < (size - 1) / XXH_STRIPE; stripe++) {
        size_t place = stripe % XXH_STRIPES_A_BLOCK;
        xxh_add_stripe(sums, data + stripe * XXH_STRIPE, XXH_SECRET + 8 * place);
        if (place < XXH_STRIPES_A_BLOCK - 1) continue;
        for (int i = 0; i < 8; i++) sums[i] = (sums[i] ^ sums[i] >> 47 ^ load64(last_secret + 8 * i)) * XXH_PRIME32_1;
    }
    xxh_add_stripe(sums, data + size - XXH_STRIPE, last_secret - 7);
    uint64_t hash = size * XXH_PRIME64_1;
    for (int i = 0; i < 8; i += 2) hash += xxh_mix16((const uint8_t *)(sums + i), XXH_SECRET + 11 + 8 * i);
    return xxh_avalanche(hash);
}

static inline uint64_t xxh3(const void *data, size_t size) {
    if (size <= 16) return xxh_up_to_16(data, size);
    if (size <= 128) return xxh_up_to_128(data, size);
    return size <= 240 ? xxh_up_to_240(data, size) : xxh_long(data, size);
}
