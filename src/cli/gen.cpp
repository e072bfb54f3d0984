#include <memory>
#include <optional>
#include <thread>

#include "base/error.h"
#include "base/file.h"
#include "base/size.h"
#include "cli/arguments.h"
#include "cli/command.h"
#include "cli/terminal.h"
#include "gen/generate.h"
#include "gen/nights.h"

namespace prefixsort {
namespace {

struct GenOptions {
  std::string kind = "urls";
  std::string bytes = "10M";
  uint64_t seed = 1;
  uint64_t shards = 1;
  std::optional<uint64_t> only_shard;
  std::string folder;
  std::optional<std::string> night_list;
  std::string only;
  NightsRecipe nights;
};

Path shard_path(const Path& folder, uint64_t shard) { return folder / fmt::format("keys-{:05}.txt", shard); }

void write_shard(const KeyRecipe& recipe, const NightsRecipe& nights, uint64_t shard, const Path& folder) {
  const auto generate_to = [&](const std::function<void(std::string_view)>& write) {
    const unsigned threads = std::clamp(std::thread::hardware_concurrency(), 1U, 16U);
    if (nights.nights.empty()) return generate_shard(recipe, shard, threads, write);
    generate_night(recipe, nights, shard, threads, write);
  };
  if (folder.empty()) return generate_to(write_to_output);
  const File file = File::create(shard_path(folder, shard), 0666);
  uint64_t offset = 0;
  generate_to([&](std::string_view lines) {
    file.write_at(offset, lines);
    offset += lines.size();
  });
}

void generate(const GenOptions& options) {
  const KeyRecipe recipe{&find_key_kind(options.kind), options.seed, parse_size(options.bytes),
                         options.shards};
  if (options.only_shard >= recipe.shards)
    fail(Fault::kUsage, "--shard counts from 0, so it must be below --shards ({})", recipe.shards);
  NightsRecipe nights = options.nights;
  if (options.night_list) nights.nights = parse_nights(*options.night_list);
  if (!options.only.empty())
    nights.lines = options.only == "added" ? NightLines::kAdded : NightLines::kRemoved;
  if (nights.one_host && !recipe.kind->has_hosts)
    fail(Fault::kUsage, "--one-host needs keys with hosts, such as urls, and not {}", options.kind);
  if (!options.folder.empty()) {
    if (const Path stale = shard_path(options.folder, recipe.shards); std::filesystem::exists(stale))
      fail(Fault::kFailed, "{} is left from a run with more shards; empty the folder first", stale.string());
    make_folder(options.folder);
  }
  if (options.only_shard) return write_shard(recipe, nights, *options.only_shard, options.folder);
  for (uint64_t shard = 0; shard < recipe.shards; ++shard) write_shard(recipe, nights, shard, options.folder);
}

std::string describe_kinds() {
  std::string text = "Kinds:";
  for (const KeyKind& kind : key_kinds()) text += fmt::format("\n  {:12}{}", kind.name, kind.description);
  text += "\n\nNights:";
  for (const NightKind& kind : night_kinds()) text += fmt::format("\n  {:12}{}", kind.name, kind.description);
  return text;
}

void define_nights(CLI::App& gen, GenOptions& options) {
  CLI::Option* list =
      gen.add_option("--nights", options.night_list,
                     "Write the last night of a series, such as first or first,appended,moved:3")
          ->type_name("LIST");
  gen.add_option("--only", options.only, "Write only the lines that the night added, or removed")
      ->check(CLI::IsMember({"added", "removed"}).description(""))
      ->type_name("added|removed")
      ->needs(list);
  const auto add_share = [&](const std::string& name, double& share, const std::string& help) {
    gen.add_option(name, share, help)
        ->check(CLI::Range(0.0, 1.0).description(""))
        ->type_name("SHARE")
        ->capture_default_str()
        ->needs(list);
  };
  add_share("--add", options.nights.add_share, "How many lines a night adds, over the first night's");
  add_share("--drop", options.nights.drop_share, "How many of the keys a night drops");
  gen.add_flag("--one-host", options.nights.one_host, "Put all added keys under one host")->needs(list);
}

void define_gen(CLI::App& program) {
  auto options = std::make_shared<GenOptions>();
  CLI::App& gen = *program.add_subcommand("gen", "Write synthetic keys, the same for the same options");
  add_setting(gen, "kind", options->kind, "KIND", "The kind of key");
  add_setting(gen, "--bytes,--size", options->bytes, "SIZE", "How much to write, in all shards together");
  add_number(gen, "--seed", options->seed, decimal(0, UINT64_MAX), "Another seed gives other keys")
      ->capture_default_str();
  add_number(gen, "--shards", options->shards, decimal(1, 100'000), "How many shards to deal the keys to")
      ->capture_default_str();
  gen.add_option("--shard", options->only_shard, "Write only this shard, counted from 0")
      ->transform(decimal(0))
      ->type_name("K");
  gen.add_option("-o,--dir", options->folder, "Write DIR/keys-00000.txt and so on, not standard output")
      ->type_name("DIR");
  define_nights(gen, *options);
  gen.footer(describe_kinds());
  gen.callback([options] { generate(*options); });
}

const Command gen_command(define_gen);

}  // namespace
}  // namespace prefixsort
