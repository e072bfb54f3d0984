#include "format/codec.h"

#include <gtest/gtest.h>

#include "format/text_model.h"

namespace prefixsort {
namespace {

TEST(CodecTest, RoundTripsWithAndWithoutAModel) {
  std::string text;
  for (int i = 0; i < 20000; ++i) text += "https://example.org/page/" + std::to_string(i * 7919) + "\n";
  const TextModel model(TextModel::train(text, 32768));
  for (const Codec codec : {Codec::kNone, Codec::kFast, Codec::kBalanced, Codec::kSmall})
    for (const TextModel* used : {&model, static_cast<const TextModel*>(nullptr)})
      for (const size_t size : {0, 1, 12, 13, 100, 5000, 400000}) {
        std::string packed;
        std::string raw;
        pack(text.substr(0, size), codec, packed, used);
        EXPECT_LE(packed.size(), size + 1);
        unpack(packed, size, raw, used);
        EXPECT_EQ(raw, text.substr(0, size));
      }
}

}  // namespace
}  // namespace prefixsort
