// Whatever legal keys a writer is given, readers must take its file.

#include "base/test_folder.h"
#include "format/key_file.h"
#include "format/test_models.h"

namespace prefixsort {
namespace {

using Random = std::mt19937_64;

// Text that packs to nothing, not at all, or to more than its size by a model of ASCII.
std::string filling(Random& random, size_t bytes, uint64_t kind) {
  std::string text(bytes, 'x');
  if (kind == 1) std::ranges::generate(text, [&] { return static_cast<char>(33 + (random() % 223)); });
  if (kind == 2) std::ranges::fill(text, '\xc3');
  return text;
}

// Near the sizes at which blocks end, or change their form.
size_t edge_size(Random& random) {
  constexpr std::array<size_t, 8> kEdges = {1,        4200,      7000,    32 << 10,
                                            64 << 10, 256 << 10, 900'000, kMaxKeyBytes};
  const size_t edge = kEdges[random() % kEdges.size()];
  return edge - (random() % 2 == 0 ? 0 : random() % (1 + (edge / 16)));
}

// Each is a start of the one before, and perhaps more.
KeyCounts extreme_keys(Random& random) {
  KeyCounts keys;
  std::string key;
  while (keys.size() < 12) {
    key.resize(std::min(key.size(), edge_size(random) - 1));
    if (key.empty()) key = fmt::format("aa,{})/", random() % 4);
    for (const char* field : {"", R"( 20250101000000 {"title": ")"}) {
      const size_t bytes = edge_size(random);
      if (random() % 2 == 0) key += field + filling(random, bytes, random() % 3);
    }
    key.resize(std::min(key.size(), kMaxKeyBytes));
    keys[key] += random() % 4 == 0 ? uint64_t{1} << 33 : 1;
  }
  return keys;
}

const std::shared_ptr<const KeyModel>& model_of_captures() {
  static const auto model = model_of(generated_keys("captures", 2 << 20), 64 << 10);
  return model;
}

void expect_read_back(const KeyCounts& keys, const std::shared_ptr<const KeyModel>& model, BlockScale scale) {
  TestFolder folder;
  const Path path = folder.new_path();
  KeyFileWriter writer(File::create(path), {.scale = scale}, model);
  for (const Entry& entry : entries_of(keys)) writer.add(entry);
  writer.finish();
  const KeyFile file(File::open(path));
  file.check();
  expect_entries(KeyFileCursor(file), keys);
  KeyFileCursor cursor(file);
  for (const auto& [key, count] : keys) ASSERT_TRUE(cursor.seek_key(key) && cursor.entry().key == key);
}

TEST(ExtremeKeys, AreReadBackWithAnyModel) {
  const std::array<std::shared_ptr<const KeyModel>, 4> models = {
      nullptr, KeyModel::none(), model_of(generated_keys("urls", 1 << 20)), model_of_captures()};
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const KeyCounts keys = extreme_keys(random);
    for (const auto& model : models)
      expect_read_back(keys, model, seed % 2 == 0 ? BlockScale::kSmall : BlockScale::kLarge);
  }
}

TEST(ExtremeKeys, ABlockMayOutgrowItsText) {
  Random random(1);
  const std::string stem = "aa,c)/" + filling(random, 4200, 1);
  const std::string capture = stem + R"(b 20250101000000 {"title": ")" + filling(random, kMaxKeyBytes, 2);
  expect_read_back({{stem + "a" + filling(random, 62'000, 1), 1},
                    {capture.substr(0, 64'000), 1},
                    {capture.substr(0, kMaxKeyBytes), 1}},
                   model_of_captures(), BlockScale::kLarge);
}

TEST(ExtremeKeys, ARecordThatReadersWouldRefuseIsAnError) {
  TestFolder folder;
  KeyFileWriter writer(File::create(folder.new_path()), {});
  EXPECT_THROW(writer.add_record(Section::kOrder, std::string((4 << 20) + 1, 'x')), Error);
}

}  // namespace
}  // namespace prefixsort
