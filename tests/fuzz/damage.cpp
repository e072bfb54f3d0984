#include <zstd.h>

#include <ranges>

#include "delta/bundle.h"
#include "delta/delta_writer.h"
#include "delta/merge_deltas.h"
#include "delta/segment_seeker.h"
#include "exchange/owner/owner_slice.h"
#include "exchange/owner/range_summary.h"
#include "format/block_builder.h"
#include "format/key_model_codes.h"
#include "targets.h"

namespace prefixsort::fuzz {
namespace {

constexpr size_t kMostPlainBytes = 1 << 20;

bool succeeds(const auto& action) try {
  action();
  return true;
} catch (const Error&) {
  return false;
}

// Copies each key's suffix, so that ASan sees it read.
void scan(auto&& cursor, size_t most = 300) {
  for (std::string key; most-- > 0 && cursor.next();)
    key.erase(cursor.entry().lcp).append(cursor.entry().key.substr(cursor.entry().lcp));
}

// As an owner's merge does, with LCPs that are longer by any number of bytes.
void take_over_fields(const Model& model, std::string_view block, std::string_view base) {
  BlockIterator keys(model, BlockIterator::Gives::kHeads);
  text::FieldList fields;
  keys.load(block, base, &fields);
  if (fields.size() == 0) return;
  text::FieldList known;
  BlockColumns columns;
  for (size_t number = 0; number < keys.entries(); ++number) {
    const std::string_view suffix = keys.stored_entry(number).key;
    const std::string_view kept = suffix.substr(checksum(suffix) % (suffix.size() + 1));
    columns.add(0, kept, 1, false);
    known.add(fields.take_line(suffix.size() + 1, kept.size() + 1));
  }
  std::string packed;
  text::pack_text(model->codes().word_model(), columns.text.view(), {}, packed, &known);
}

void read_block(const Model& model, std::string_view block, std::string_view key) {
  succeeds([&] { take_over_fields(model, block, key); });
  for (const auto gives : {BlockIterator::Gives::kHeads, BlockIterator::Gives::kKeys}) {
    BlockIterator keys(model, gives);
    if (!succeeds([&] { keys.load(block, key); })) continue;
    for (size_t number = std::min<size_t>(keys.entries(), 20); number-- > 0;)
      succeeds([&] { keys.move_to(number), keys.packed_tail(), keys.whole_key(), keys.next(); });
    succeeds([&] { keys.seek(key); });
    succeeds([&] { keys.load(block, keys.entry().key); });
  }
}

std::string sized(std::string_view bytes) {
  std::string out;
  append_varint(out, bytes.size());
  return out.append(bytes);
}

// The parts of a model without their compression, which would hide them from the fuzzer.
struct PlainModel {
  explicit PlainModel(std::string_view stored) {
    ByteReader fields(stored.substr(1));
    if (const std::string_view tails = fields.sized(); !tails.empty()) {
      parts[0].resize(ZSTD_getFrameContentSize(tails.data(), tails.size()));
      ZSTD_decompress(parts[0].data(), parts[0].size(), tails.data(), tails.size());
    }
    ByteReader words(fields.sized());
    for (int number = 0; number < 2; ++number) append_varint(words_header, words.varint());
    unpack(words.rest(), kMostPlainBytes, parts[1]);
  }

  std::string stored() const {
    std::string tails(ZSTD_compressBound(parts[0].size()), '\0');
    tails.resize(parts[0].empty()
                     ? 0
                     : ZSTD_compress(tails.data(), tails.size(), parts[0].data(), parts[0].size(), 1));
    std::string words = words_header;
    pack(parts[1], Codec::kNone, words);
    return "\1" + sized(tails) + sized(words);
  }

  std::array<std::string, 2> parts;
  std::string words_header;
};

// Layer N is the file "N".
Segment open_segment(uint64_t layer) {
  return {file_name(1, pb::KIND_SEGMENT, layer),
          [](const pb::FileName& name) { return File::open(std::to_string(name.id())); }};
}

Segment write_whole(const Keys& keys, uint64_t layer) {
  KeyFileWriter file(new_file(std::to_string(layer)), {.tiny = true}, KeyModel::none());
  Totals totals;
  for (const Entry& entry : list_entries(keys)) file.add(entry), totals.add(entry.key, entry.count);
  pb::SegmentMetadata metadata;
  *metadata.mutable_kept() = to_message(totals);
  finish_segment(file, metadata);
  return open_segment(layer);
}

}  // namespace

// The first byte says which part of the model the others replace.
Target damaged_model(const Keys& sample) {
  const Model sound = train(sample);
  const PlainModel plain(sound->stored());
  const Keys keys = stretch_of(sample, 100, 12);
  const std::string block = write_blocks(keys, BlockBuilder(sound));
  const auto run = [=](std::string_view input) {
    PlainModel damaged = plain;
    damaged.parts[static_cast<uint8_t>(input[0]) % 2] = input.substr(1);
    succeeds([&] {
      const auto model =
          std::make_shared<const KeyModel>(input[0] == '3' ? input.substr(1) : damaged.stored());
      read_block(model, block, keys.rbegin()->first);
      read_block(model, write_blocks(keys, BlockBuilder(model)), "");
    });
  };
  return {{'0' + plain.parts[0], '1' + plain.parts[1], '3' + sound->stored()}, run};
}

Target damaged_block(const Keys& sample) {
  const Model model = train(sample);
  Target target{.run = [model, key = stretch_of(sample, 3, 1).begin()->first](std::string_view input) {
    for (const Model& each : {model, KeyModel::none()}) read_block(each, input, key);
  }};
  for (const size_t count : {1, 2, 6, 12, 30, 60}) {
    for (const Model& each : {model, KeyModel::none()})
      target.seeds.push_back(write_blocks(stretch_of(sample, count, count), BlockBuilder(each)));
  }
  return target;
}

Target damaged_file(const Keys& sample) {
  const Keys keys = stretch_of(sample, 100, 14);
  const Model model = train(sample, 4 << 10);  // files find it in the cache
  passes_checksums = true;
  Target target{.run = [keys, model](std::string_view input) {
    new_file("damaged").write_at(0, input);
    succeeds([&] {
      std::unique_ptr<Medium> medium = medium_of(File::open("damaged"));
      succeeds([&] { medium = open_member(File::open("damaged"), 2); });
      const KeyFile file(std::move(medium));
      if (!file.is_indexed()) return;
      succeeds([&] { file.check(); });
      KeyFileCursor cursor(file);
      succeeds([&] { scan(cursor); });
      for (uint64_t number = 0; const auto& [key, count] : keys) {
        succeeds([&] { cursor.seek_key(key) && cursor.position(); });
        succeeds([&] { cursor.seek_ordinal(file.keys() - ++number) && cursor.next(); });
      }
    });
  }};
  for (const Model& each : {model, KeyModel::none()}) {
    for (const bool tiny : {false, true})
      target.seeds.push_back(read_file(write_keys(keys, each, {.tiny = tiny}).path()));
  }
  std::map<uint64_t, Member> members{{1, {"another member"}}, {2, Member::of(target.seeds.front())}};
  write_bundle(members, new_file("bundle"));
  target.seeds.push_back(read_file("bundle"));
  return target;
}

// The input takes the place of a sound delta's records of edits. The byte 0xFE ends a record.
Target damaged_edits(const Keys& sample) {
  Keys keys = stretch_of(sample, 0, 30);
  const Segment base = write_whole(stretch_of(keys, 4, 20), 0);
  for (uint64_t number = 0; auto& [key, count] : keys) count = ++number % 7 % 4;
  std::erase_if(keys, [](const auto& each) { return each.second == 0; });
  pb::Update update;
  *update.mutable_base() = file_name(1, pb::KIND_SEGMENT, 0);
  const auto metadata =
      write_as_delta(write_whole(keys, 9), {}, base, update, medium_of(new_file("1")), [] {});
  update.mutable_base()->set_id(1);
  write_as_delta(base, {}, open_segment(1), update, medium_of(new_file("2")), [] {});
  const auto run = [=, sound = std::make_shared<KeyFile>(File::open("1"))](std::string_view input) {
    KeyFileWriter delta(new_file("1"), {}, KeyModel::none());
    for (KeyFileCursor added(*sound); added.next();) delta.add(added.entry());
    for (const auto record : std::views::split(input, '\xfe'))
      delta.add_record(Section::kOrder, {record.begin(), record.end()});
    finish_segment(delta, metadata);
    const Segment top = open_segment(2);
    succeeds([&] { SpanReader(std::string(input)).take_record(3, 1000); });
    succeeds([&] { scan(SegmentCursor(top)); });
    succeeds([&] {
      if (!top.has_positions()) return;
      SegmentSeeker seeker(top);
      for (const auto& [key, count] : keys)
        succeeds([&] { seeker.position_of(seeker.ordinals_of(key).end); });
      merge_deltas(top.top(), *top.parent(), 2, medium_of(new_file("3")));
    });
  };
  const Segment sound = open_segment(1);
  return {{sound.top().record(Section::kOrder, 0), SpanReader(sound.top(), 0).take_record(0, 100)}, run};
}

// The input is a sized packet of blocks, whole or without their tails, and then a packet of tails.
Target damaged_replies(const Keys& sample) {
  const Model model = train(sample);
  const std::string blocks = write_blocks(stretch_of(sample, 0, 20), BlockBuilder(model));
  const std::string block = blocks.substr(0, size_of_block(blocks));
  std::vector<std::string> seeds = {sized('\1' + sized(block))};
  if (model->codes().tails)
    seeds.push_back(sized('\1' + sized(block_without_tails(block))) + '\1' + sized(tails_of_block(block)));
  const auto run = [=](std::string_view input) {
    SpillBudget budget{.free_bytes = 1 << 30};
    Scratch scratch(budget);
    SpillBuffer first(scratch);
    SpillBuffer second(scratch);
    ByteReader fields(input);
    if (!succeeds([&] { first.add_text(fields.sized()), second.add_text(fields.rest()); })) return;
    first.seal();
    second.seal();
    succeeds([&] { OwnerSlice(scratch, true).take_whole({first, model.get()}); });
    succeeds([&] { OwnerSlice(scratch, true).take_heads_and_tails({first, model.get()}, ""); });
    for (const bool keeps_tails : {false, true}) {
      OwnerSlice slice(scratch, keeps_tails);
      succeeds([&] { slice.take_heads({first, model.get()}, ""), slice.take_tails({second, model.get()}); });
    }
  };
  return {seeds, run};
}

}  // namespace prefixsort::fuzz
