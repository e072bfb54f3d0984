#include <fmt/ranges.h>

#include "cli/arguments.h"
#include "cli/cluster_option.h"
#include "cli/command.h"
#include "cli/terminal.h"
#include "cluster/edit.h"
#include "cluster/granting.h"

namespace prefixsort {
namespace {

struct TokenOptions {
  Grant grant;
  std::vector<std::string> rights;
  bool json = false;
};

// Or the next edit of this folder would be of an old revision. One that has begun is left alone.
void refresh_folder(const ClusterFile& cluster) try {
  if (!ConfigFolder(cluster.path).is_edited()) pull_config(cluster.path);
} catch (const Error& error) {
  tell("that is done, but {} has not been brought up to date: {}", cluster.path.string(), error.what());
}

void create(const ClusterFile& cluster, TokenOptions& options) {
  options.grant.right = parse_right(fmt::to_string(fmt::join(options.rights, ",")));
  write_to_output(grant_token(cluster, options.grant) + "\n");
  tell("that is token {}; keep it, since it cannot be shown again", options.grant.name);
  refresh_folder(cluster);
}

void list(const ClusterFile& cluster, const TokenOptions& options) {
  const Json json = list_tokens(cluster);
  if (options.json) return write_to_output(to_text(json));
  std::vector<std::vector<std::string>> rows = {{"NAME", "ALLOW", "CREATED", "TABLES"}};
  for (const Json& one : json["tokens"]) {
    const std::vector<std::string> tables = one["tables"];
    rows.push_back({one["name"], one["allow"], format_time(one["created_unix_ms"]),
                    tables.empty() ? "(all)" : fmt::to_string(fmt::join(tables, " "))});
  }
  write_to_output(format_columns("<<<<", rows));
}

void revoke(const ClusterFile& cluster, const TokenOptions& options) {
  revoke_token(cluster, options.grant.name);
  tell("token {} is refused on every node", options.grant.name);
  refresh_folder(cluster);
}

void define_token(CLI::App& program) {
  auto options = std::make_shared<TokenOptions>();
  CLI::App& token = *program.add_subcommand("token", "Manage tokens that have some rights over HTTP");
  token.require_subcommand(1);
  const auto define = [&](const char* name, auto action, const char* description) -> CLI::App& {
    CLI::App& command = *token.add_subcommand(name, description);
    command.callback(
        [options, action, load_cluster = add_cluster_option(command)] { action(load_cluster(), *options); });
    return command;
  };
  CLI::App& creating = define("create", create, "Make a token, and print it");
  creating
      .add_option("--allow", options->rights, "read, append, both of those, or write, which includes them")
      ->allow_extra_args(false)
      ->required()
      ->type_name("RIGHT");
  add_repeated(creating, "--table", options->grant.tables, "NAME", "Only for this table (default: for all)");
  creating.add_option("--name", options->grant.name, "To revoke it by")->type_name("TEXT");
  define("list", list, "List the tokens' names and rights").add_flag("--json", options->json, "Print JSON");
  define("revoke", revoke, "End a token, and wait until every node refuses it")
      .add_option("name", options->grant.name, "The token's name")
      ->required()
      ->type_name("NAME");
}

const Command token_command(define_token);

}  // namespace
}  // namespace prefixsort
