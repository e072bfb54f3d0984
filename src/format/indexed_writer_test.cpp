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

// The planted bug: tails are packed by tables that differ in one word from those that unpack them. The block
// is well formed, and passes its checksum.
TEST(IndexedWriter, RefusesABlockThatAFaultyPackerHasChanged) {
  const KeyCounts keys = generated_keys("cdx", 1 << 20);
  KeyCounts others;
  for (const auto& [key, count] : keys)
    if (const size_t at = key.find("text/html"); at != std::string::npos)
      others[std::string(key).replace(at, 9, "text/htmm")] = count;
  KeyCounts given;
  for (const auto& [key, count] : others)
    given[std::string(key).replace(key.find("text/htmm"), 9, "text/html")] = count;
  const auto model = model_of(given);
  const auto other = model_of(others);
  ASSERT_TRUE(model->codes().tails && other->codes().tails);

  IndexedWriter writer(model, Codec::kLight, false);
  writer.add({given.begin()->first});
  ByteReader stored(std::string_view(other->stored()).substr(1));
  const_cast<KeyModel::Codes&>(model->codes()).tails.emplace(stored.sized());
  expect_refusal(writer);
}

TEST(IndexedWriter, RefusesAKeyWhoseLcpIsTooLong) {
  IndexedWriter writer(KeyModel::none(), Codec::kLight, false);
  writer.add({"apple"});
  writer.add({"avocado", 2});
  expect_refusal(writer);
}

}  // namespace
}  // namespace prefixsort
