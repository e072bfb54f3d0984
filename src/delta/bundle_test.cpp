#include "delta/bundle.h"

#include <gtest/gtest.h>

#include "base/test_folder.h"

namespace prefixsort {
namespace {

void add_keys(auto& out, uint64_t first, uint64_t count) {
  std::string last;
  for (uint64_t number = first; number < first + count; ++number) {
    const std::string key =
        fmt::format("org,example)/{:07}/page/{}.html?lang=en", number, number * number % 9973);
    out.add({key, static_cast<uint32_t>(common_prefix(last, key))});
    last = key;
  }
}

TEST(Bundle, MembersShareAModelIfThatPays) {
  KeySample sample;
  add_keys(sample, 0, 10'000);
  const auto model = KeyModel::cached(KeyModel::train(sample, 8 << 10));
  ASSERT_FALSE(model->empty());
  const auto file_of = [](uint64_t id, uint64_t keys, const std::shared_ptr<const KeyModel>& with) {
    std::string bytes;
    KeyFileWriter file(medium_in(bytes), {}, with);
    add_keys(file, id * keys, keys);
    file.finish();
    return bytes;
  };
  TestFolder folder;
  for (const uint64_t keys : {0, 2000}) {
    const auto model_of = [&](uint64_t id) { return id == 2 ? KeyModel::none() : model; };
    std::map<uint64_t, Member> members;
    for (const uint64_t id : {1, 2, 3}) members[id] = Member::of(file_of(id, keys, model_of(id)));
    const Path path = folder.new_path();
    ASSERT_EQ(write_bundle(members, File::create(path)).size(), 3);
    const std::string stored = read_file(path);
    EXPECT_EQ(stored.find(model->stored()), stored.rfind(model->stored()));
    for (const uint64_t id : {1, 2, 3}) {
      const auto member = open_member(File::open(path), id);
      std::string bytes(member->size(), '\0');
      member->read_at(0, bytes.data(), bytes.size());
      EXPECT_TRUE(bytes == file_of(id, keys, keys > 0 ? model_of(id) : KeyModel::none()));
    }
  }
}

}  // namespace
}  // namespace prefixsort
