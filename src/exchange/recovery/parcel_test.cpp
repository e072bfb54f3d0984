#include "exchange/recovery/parcel.h"

#include "exchange/test_exchange.h"
#include "format/test_models.h"

namespace prefixsort {
namespace {

TEST(Parcel, GivesTheSameRecoveryFileWithTheOrderFromEitherEnd) {
  const auto model = model_of(generated_keys("cdx", 1 << 20));
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    Origins origins = awkward_origins(seed);
    if (seed % 3 == 0) origins.push_back(generated_keys("cdx", 20 << 10));
    TestExchange exchange(origins, seed);
    const auto pulled = exchange.pull(exchange.source_set);
    const bool with_order = seed % 2 == 0;
    const auto rewritten = [&](const KeyFile& file, const KeyFile& order, const auto& with) {
      const Path path = exchange.folder.new_path();
      rewrite_key_file(file, order, with, medium_of(File::create(path)));
      return TestExchange::open(path);
    };
    const Path path = exchange.folder.new_path();
    extract_recovery(*pulled.segment, exchange.source_set, with_order, File::create(path), [] {});
    const auto extracted = TestExchange::open(path);
    const auto parcel = rewritten(*extracted, *extracted, model);
    EXPECT_EQ(parcel->records(Section::kOrder), with_order ? pulled.recovery->records(Section::kOrder) : 0);

    const auto recovery = rewritten(*parcel, with_order ? *parcel : *pulled.recovery, KeyModel::none());
    expect_entries(KeyFileCursor(*recovery), keys_within(origins));
    EXPECT_EQ(read_order(*recovery), read_order(*pulled.segment));
    EXPECT_EQ(read_metadata(*recovery).SerializeAsString(),
              read_metadata(*pulled.recovery).SerializeAsString());
  }
}

TEST(Parcel, OneThatLacksKeysIsRefused) {
  TestExchange exchange({{{"a", 1}, {"c", 1}}, {{"b", 1}}}, 0);
  const auto pulled = exchange.pull(exchange.source_set);
  const Path path = exchange.folder.new_path();
  extract_recovery(*pulled.segment, exchange.source_set, false, File::create(path), [] {});
  const std::string whole = read_file(path);
  const size_t block_bytes = size_of_block(whole);
  const auto unpack = [&](const std::string& parcel) {
    File::create(path).write_at(0, parcel);
    rewrite_key_file(*TestExchange::open(path), *pulled.recovery, KeyModel::none(),
                     medium_of(File::create(exchange.folder.new_path())));
  };
  unpack(whole);
  EXPECT_THROW(unpack(whole.substr(block_bytes)), Error);
  EXPECT_THROW(unpack(std::string(block_bytes, '\0') + whole.substr(block_bytes)), Error);
  for (size_t bytes = 0; bytes < whole.size(); ++bytes) EXPECT_THROW(unpack(whole.substr(0, bytes)), Error);
}

}  // namespace
}  // namespace prefixsort
