#include "format/indexed_writer.h"

#include "format/key_model_codes.h"
#include "format/test_models.h"

namespace prefixsort {
namespace {

void expect_refusal(IndexedWriter& writer) {
  std::string out;
  try {
    writer.finish(0, out);
    ADD_FAILURE() << "the block was stored";
  } catch (const Error& error) {
    EXPECT_STREQ(error.what(), "a packed block does not give its keys back");
  }
}

// The planted bug: a tail is packed with one wrong letter. The block is well formed, and passes its checksum.
TEST(IndexedWriter, RefusesABlockThatAFaultyPackerHasChanged) {
  const KeyCounts keys = generated_keys("cdx", 1 << 20);
  const auto model = model_of(keys);
  const std::string& key = keys.rbegin()->first;
  ByteBuffer changed;
  copy_text(key, changed.extend(key.size()));
  changed.back() ^= 1;
  const Padded line(changed.view());
  ByteBuffer tail;
  model->codes().tails.value().pack(line, TailCode::split(line).value(), tail);

  IndexedWriter writer(model, Codec::kLight, false);
  writer.add<std::string_view>({key}, Padded(tail.view()));
  expect_refusal(writer);
}

TEST(IndexedWriter, RefusesAKeyWhoseLcpIsTooLong) {
  IndexedWriter writer(KeyModel::none(), Codec::kLight, false);
  writer.add({"apple"});
  writer.add({"avocado", 2});
  expect_refusal(writer);
}

TEST(IndexedWriter, KeysThatShareAHugePrefixShareABlock) {
  const std::string stem(kMaxKeyBytes - 1, 'a');
  IndexedWriter writer(KeyModel::none(), Codec::kLight, false);
  writer.add<std::string_view>({stem + "1"});
  EXPECT_FALSE(writer.ends_block_before({stem + "2", kMaxKeyBytes - 1})) << "the index would repeat it";
  EXPECT_TRUE(writer.ends_block_before({"b"}));
}

}  // namespace
}  // namespace prefixsort
