#pragma once

#include <bit>
#include <cstring>
#include <string_view>
#include <type_traits>

#include "base/varint.h"

namespace prefixsort {

static_assert(std::endian::native == std::endian::little, "fixed-width fields are stored as in memory");

template <typename Record>
concept FixedRecord = std::has_unique_object_representations_v<Record>;

template <FixedRecord Record>
std::string_view bytes_of(const Record& record) {
  return {reinterpret_cast<const char*>(&record), sizeof record};
}

template <FixedRecord Record>
Record take_record(ByteReader& reader) {
  Record record{};
  std::memcpy(&record, reader.bytes(sizeof record).data(), sizeof record);
  return record;
}

}  // namespace prefixsort
