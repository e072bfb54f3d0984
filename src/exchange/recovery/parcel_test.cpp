#include "exchange/recovery/parcel.h"

#include "exchange/test_exchange.h"

namespace prefixsort {
namespace {

TEST(Parcel, GivesTheSameRecoveryFileWithTheOrderFromEitherEnd) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    const Origins origins = awkward_origins(seed);
    TestExchange exchange(origins, seed);
    const auto pulled = exchange.pull(exchange.source_set);
    const bool with_order = seed % 2 == 0;
    const Path packed = exchange.folder.new_path();
    const Path unpacked = exchange.folder.new_path();
    pack_parcel(*pulled.recovery, with_order, {exchange.budget}, File::create(packed));
    const auto parcel = TestExchange::open(packed);
    EXPECT_EQ(parcel->records(Section::kOrder), with_order ? pulled.recovery->records(Section::kOrder) : 0);
    unpack_parcel(*parcel, with_order ? *parcel : *pulled.recovery, {exchange.budget},
                  File::create(unpacked));

    const auto recovery = TestExchange::open(unpacked);
    expect_entries(KeyFileCursor(*recovery), keys_within(origins));
    EXPECT_EQ(read_order(*recovery), read_order(*pulled.segment));
    EXPECT_EQ(read_metadata(*recovery).SerializeAsString(),
              read_metadata(*pulled.recovery).SerializeAsString());
  }
}

TEST(Parcel, OneThatLacksKeysIsRefused) {
  TestExchange exchange({{{"a", 1}, {"c", 1}}, {{"b", 1}}}, 0);
  const auto pulled = exchange.pull(exchange.source_set);
  const Path whole = exchange.folder.new_path();
  pack_parcel(*pulled.recovery, false, {exchange.budget}, File::create(whole));
  const Path empty = exchange.folder.new_path();
  KeyFileWriter writer(File::create(empty), {});
  for (const uint64_t metadata : {0, 1}) {
    writer.add_record(Section::kMetadata, TestExchange::open(whole)->record(Section::kMetadata, metadata));
  }
  writer.finish();
  EXPECT_THROW(unpack_parcel(*TestExchange::open(empty), *pulled.recovery, {exchange.budget},
                             File::create(exchange.folder.new_path())),
               Error);
}

}  // namespace
}  // namespace prefixsort
