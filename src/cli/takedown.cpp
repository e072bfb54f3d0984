#include <fmt/ranges.h>

#include "cli/arguments.h"
#include "cli/cluster_option.h"
#include "cli/command.h"
#include "cli/terminal.h"
#include "client/takedowns.h"

namespace prefixsort {
namespace {

struct TakedownOptions {
  std::string table;
  std::vector<std::string> prefixes;
  std::vector<std::string> urls;
  std::vector<Path> lists;
  std::string reason;
  uint64_t id = 0;
  bool json = false;
};

void add(ClusterClient& client, const TakedownOptions& options) {
  NewTakedown takedown(client, options.table);
  for (const std::string& prefix : options.prefixes) takedown.add_prefix(prefix);
  for (const std::string& url : options.urls) takedown.add_urls(url);
  if (!options.lists.empty()) {
    const InputPieces lists = open_files(options.lists);
    while (std::optional<InputPiece> list = lists()) takedown.add_list(std::move(*list));
  }
  write_to_output(fmt::format("{}\n", takedown.commit(options.reason).id()));
  try {
    if (const auto [keys, absent] = takedown.sample(); absent > 0)
      tell("{} of {} that were looked up matched nothing in {}", absent, format_count(keys, "listed key"),
           options.table);
    if (options.prefixes.empty() && options.urls.empty()) return;
    const uint64_t keys = takedown.count_under_prefixes();
    tell("its prefixes hide {} of {}{}", format_count(keys, "key"), options.table,
         keys > 0 ? "" : "; to hide a host, give --url 'example.org/*'");
  } catch (const Error& error) {
    tell("the takedown is in force, but its keys could not be looked up: {}", error.what());
  }
}

void list(ClusterClient& client, const TakedownOptions& options) {
  const Json json = takedowns_json(list_takedowns(client, options.table));
  if (options.json) return write_to_output(to_text(json));
  std::vector<std::vector<std::string>> rows = {
      {"ID", "STATE", "ADDED", "LIFTED", "KEYS", "PREFIXES", "REASON"}};
  const auto when_and_who = [](const Json& time, const Json& token) -> std::string {
    if (time.is_null()) return "-";
    return format_time(time) + (token.is_null() ? "" : " by " + token.get<std::string>());
  };
  for (const Json& one : json["takedowns"]) {
    std::vector<std::string> prefixes = one["prefixes"];
    if (const uint64_t forgotten = one["forgotten_prefixes"]; forgotten > 0)
      prefixes.push_back(fmt::format("({} forgotten)", format_count(forgotten)));
    rows.push_back({one["id"], one["state"], when_and_who(one["added_unix_ms"], one["added_by"]),
                    when_and_who(one["lifted_unix_ms"], one["lifted_by"]), format_count(one["keys"]),
                    prefixes.empty() ? "-" : fmt::to_string(fmt::join(prefixes, " ")), one["reason"]});
  }
  write_to_output(format_columns("<<<<><<", rows));
}

void lift(ClusterClient& client, const TakedownOptions& options) {
  lift_takedown(client, options.table, options.id);
  tell("takedown {} of {} is lifted; keys that a submit left out return with the next one", options.id,
       options.table);
}

void define_takedown(CLI::App& program) {
  auto options = std::make_shared<TakedownOptions>();
  CLI::App& takedown = *program.add_subcommand("takedown", "Hide keys from all readers of a table");
  takedown.require_subcommand(1);
  const auto define = [&](const char* name, auto action, const char* description) -> CLI::App& {
    CLI::App& command = *takedown.add_subcommand(name, description);
    command.add_option("table", options->table, "The table")->required()->type_name("TABLE");
    run_with_client(command, [options, action](ClusterClient& client) { action(client, *options); });
    return command;
  };
  CLI::App& adding = define("add", add, "Take keys down at once, and print the takedown's id");
  add_repeated(adding, "--prefix", options->prefixes, "P", "The keys that start with this");
  add_repeated(adding, "--url", options->urls, "PATTERN",
               "The CDX lines of this URL, of example.org/a/* or of *.example.org");
  add_repeated(adding, "--keys", options->lists, "FILE", "The keys in this file, one a line");
  adding.add_option("--reason", options->reason, "Why, for `takedown list`")->type_name("TEXT");
  define("list", list, "List a table's takedowns, lifted ones too")
      .add_flag("--json", options->json, "Print JSON");
  define("lift", lift, "End a takedown")
      .add_option("id", options->id, "The takedown")
      ->required()
      ->transform(decimal(1))
      ->type_name("ID");
}

const Command takedown_command(define_takedown);

}  // namespace
}  // namespace prefixsort
