<?php
// Runs a transaction of the kind $argv[2] with the library $argv[1], and then reads the keys a and b.
// The transaction writes the key $argv[3] first. It prints one line for each step.
[, $library, $kind, $first_key] = $argv;
[$port, $password] = [(int) getenv('FARLEAF_PORT'), getenv('FARLEAF_PASSWORD') ?: null];
if ($library == 'predis') {
    require 'Predis/Autoloader.php';
    Predis\Autoloader::register();
    $client = new Predis\Client(['port' => $port, 'password' => $password]);
} else {
    $client = new Redis();
    $client->connect('127.0.0.1', $port);
    $password && $client->auth($password);
}

function print_result(callable $run_step): void
{
    try {
        echo json_encode($run_step()), "\n";
    } catch (Throwable) {
        echo "exception\n";
    }
}

$queue_writes = function ($target) use ($first_key) {
    array_map(fn ($key) => $target->set($key, 'new'), [$first_key, 'a', 'b']);
    return $target;
};
print_result(fn () => match ("$library $kind") {
    'predis transaction' => $client->transaction($queue_writes),
    'predis pipeline' => $client->pipeline(['atomic' => true], $queue_writes),
    'phpredis transaction' => $queue_writes($client->multi())->exec(),
    'phpredis pipeline' => $queue_writes($client->pipeline()->multi())->exec()->exec(),
});
if ($library == 'phpredis' && $client->getMode() == Redis::MULTI) {
    $client->discard();
}
foreach (['a', 'b', 'a', 'b', 'a', 'b'] as $key) {
    print_result(fn () => $client->get($key));
}
