// A codec for lines of many fields, such as CDX lines. Their repeats start where fields do, so it looks
// nowhere else, and codes each as a change to the same field of an earlier line.

#pragma once

#include <array>
#include <string>
#include <string_view>

#include "text/room.h"

namespace prefixsort {

constexpr size_t kMostFieldTextBytes = 320 << 10;  // a recovery file's block, with its last key

// The text as a series of *steps*: some literal bytes, and then a copy. See field_codec.cpp.
struct FieldStreams {
  enum : uint8_t { kSteps, kDistances, kValues, kWords, kCount };
  std::array<std::string_view, kCount> of;
};

struct FieldRoom : text::Room<char> {};

// The result lies in `room`.
FieldStreams split_fields(std::string_view text, FieldRoom& room);

// Fills `text`, and returns whether the streams gave just that many bytes. Safe on any input. After the start
// of each stream, the longest text and its padding must be readable.
bool join_fields(const FieldStreams& streams, std::string& text);

}  // namespace prefixsort
