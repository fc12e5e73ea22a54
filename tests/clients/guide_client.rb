# Runs each line of its input as a command, with redis-rb and the settings of docs/guide/redis.md,
# and prints one line for each. Commands that `;` separates form a pipeline.

require "redis"

$stdout.sync = true
client = Redis.new(host: "127.0.0.1", port: Integer(ENV["FARLEAF_PORT"]), timeout: 3, reconnect_attempts: 0)
$stdin.each_line do |line|
  commands = line.split(";").map(&:split)
  if commands.one?
    puts client.call(*commands.first)
  else
    puts client.pipelined { |pipeline| commands.each { |command| pipeline.call(*command) } }.last
  end
rescue Redis::BaseError
  puts "error"
end
