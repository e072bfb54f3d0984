#include <gtest/gtest.h>
#include <random>

#include "base/test_folder.h"
#include "input/file_digest.h"

namespace prefixsort {
namespace {

TEST(FileDigest, PiecesAddUpAndEveryBlockCountsInItsPlace) {
  constexpr size_t kBlockBytes = 64 << 10;
  const std::string secret = KeyedHash::new_secret();
  TestFolder folder;
  const auto store = [&](std::string_view text) {
    const Path path = folder.new_path();
    File::create(path).write_at(0, text);
    return File::open(path);
  };
  std::mt19937_64 random(1);
  std::string text((5 * kBlockBytes) + 77, '\0');
  for (char& byte : text) byte = static_cast<char>(random());
  const InputFile file = store(text);
  const Hash128 whole = FileDigester(file, secret).finish();
  for (const uint64_t cut :
       {size_t{0}, size_t{1}, kBlockBytes, kBlockBytes + 1, text.size() - 1, text.size()}) {
    EXPECT_TRUE(FileDigester(file, secret, 0, cut).finish() + FileDigester(file, secret, cut).finish() ==
                whole)
        << cut;
    for (const uint64_t line : {cut, std::min(cut + 100'000, text.size())}) {
      FileDigester first(file, secret, 0, cut);
      FileDigester rest(file, secret, cut);
      first.add(0, std::string_view(text).substr(0, line));
      rest.add(line, std::string_view(text).substr(line));
      EXPECT_TRUE(first.finish_taken() + rest.finish_taken() == whole) << cut;
    }
  }
  std::string flipped = text;
  flipped.back() ^= 1;
  const std::string swapped =
      text.substr(kBlockBytes, kBlockBytes) + text.substr(0, kBlockBytes) + text.substr(2 * kBlockBytes);
  for (const std::string& other : {flipped, swapped, text + '\0'})
    EXPECT_FALSE(FileDigester(store(other), secret).finish() == whole);
  EXPECT_FALSE(FileDigester(file, KeyedHash::new_secret()).finish() == whole);
}

}  // namespace

}  // namespace prefixsort
