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

std::string train(size_t max_bytes) {
  KeySample sample;
  add_keys(sample, 0, 10'000);
  return KeyModel::train(sample, max_bytes);
}

std::string file_of(uint64_t id, uint64_t keys, const std::shared_ptr<const KeyModel>& model) {
  std::string bytes;
  KeyFileWriter file(medium_in(bytes), {}, model);
  add_keys(file, id * keys, keys);
  file.finish();
  return bytes;
}

TEST(Bundle, MembersShareAModelIfThatPays) {
  const auto model = KeyModel::cached(train(8 << 10));
  ASSERT_FALSE(model->empty());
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

// As after a restart, the model has never been loaded. So it must come from the bundle.
TEST(Bundle, AnyDamageToItsModelIsFoundByAllWhoNeedIt) {
  const auto model = std::make_shared<const KeyModel>(train(2 << 10));
  ASSERT_FALSE(model->empty());
  std::map<uint64_t, Member> members;
  for (const uint64_t id : {1, 3}) {
    std::string bytes = file_of(id, 2000, model);
    const size_t offset = bytes.find(model->stored());
    members[id] = {std::move(bytes.erase(offset, model->stored().size())), offset, model};
  }
  members[2] = {file_of(2, 2000, KeyModel::none())};
  TestFolder folder;
  const Path path = folder.new_path();
  ASSERT_EQ(write_bundle(members, File::create(path)).size(), 3);
  const std::string sound = read_file(path);
  const size_t begin = sound.find(model->stored());
  ASSERT_NE(begin, std::string::npos);

  const auto open = [&](uint64_t id) { return KeyFile(open_member(File::open(path), id)); };
  for (size_t at = begin; at < begin + model->stored().size(); ++at) {
    SCOPED_TRACE(at - begin);
    std::string damaged = sound;
    damaged[at] = static_cast<char>(damaged[at] ^ (1 << (at % 8)));
    File::create(path).write_at(0, damaged);
    for (const uint64_t id : {1, 3}) {
      ASSERT_THROW(open(id).check(), Error);
      ASSERT_THROW(KeyFileCursor(open(id)).next(), Error);
    }
    open(2).check();
  }
  File::create(path).write_at(0, sound);
  for (const uint64_t id : {1, 3}) EXPECT_TRUE(KeyFileCursor(open(id)).next());
}

}  // namespace
}  // namespace prefixsort
